// Joins the page's parts, follows the server, and carries out clicks.

import { plot, thin } from "./chart.js";
import { panelFor } from "./details.js";
import { $, html, show } from "./dom.js";
import { MeshMap } from "./map.js";
import { Player } from "./player.js";
import { showStreams } from "./streams.js";
import { Valley, ask, hops, tell } from "./valley.js";
import { MAX_LOAD, address, button, mbps, percent } from "./words.js";

const EVERY_MS = 1000;
const NOTICE_MS = 5000;
const KEPT_SAMPLES = 14400;
const FADE = 0.4;

setTheme(localStorage.theme ?? (matchMedia("(prefers-color-scheme: dark)").matches ? "dark" : "light"));

const valley = new Valley(await ask("layout"));
valley.update(await ask("view"));
const map = new MeshMap(valley, (chosen) => (location.hash = address(...chosen)));
const player = new Player(valley);
let [panel, samples, wantedState, noticeTimer] = [null, [], "", 0];

const fade = ({ a, b }, factor) => tell("fades", { a, b, factor });
const fault = (what) => tell("faults", what);

const actions = {
  theme: () => setTheme((localStorage.theme = document.documentElement.dataset.theme === "dark" ? "light" : "dark")),
  zoom: ({ factor }) => map.zoom(Number(factor)),
  fit: () => map.fit(),
  filter: ({ state }) => (wantedState = state === wantedState ? "" : state),
  group: ({ index }) => (panel.pointedAt = Number(index)),
  fade: (ends) => fade(ends, FADE * valley.link(ends.a, ends.b).fade),
  break: (ends) => fade(ends, 0),
  mend: (ends) => fade(ends, 1),
  mendAll: () => Promise.all([...valley.links.values()].filter((link) => link.fade < 1).map(actions.mend)),
  fadeBusiest: () => fadeMostUsed([...valley.links.values()]),
  fadeVideo: () => fadeMostUsed(hops(player.stream.path).map((hop) => valley.link(...hop)), address("stream", player.stream.home, player.stream.name)),
  kill: ({ relay }) => fault({ do: "crash", relay }),
  restart: ({ relay }) => fault({ do: "restart", relay }),
  cut: () => fault({ do: "partition", side: valley.half() }),
  heal: () => fault({ do: "heal" }),
  play: ({ relay }) => player.play(relay),
  stopVideo: () => player.stop(),
  stop: ({ home, name }) => tell("stops", { home, name }),
  async viewer({ relay }) {
    notify("Asking the mesh for air…");
    const { home, name, admitted, words } = await tell("viewers", { to: relay });
    notify(words);
    if (admitted) location.hash = address("stream", home, name);
  },
};

/** Of these links, the one that takes the most airtime: its fade is the surest to show. */
async function fadeMostUsed(links, thenChoose) {
  const airtime = (link) => (link.broken ? 0 : link.airtime);
  const link = links.reduce((best, other) => (airtime(other) > airtime(best) ? other : best));
  await actions.fade(link);
  notify(`${link.a} – ${link.b} has lost 60% of its capacity.`);
  location.hash = thenChoose ?? address("link", link.a, link.b);
}

function setTheme(theme) {
  document.documentElement.dataset.theme = theme;
  $("#theme").textContent = theme === "dark" ? "Light" : "Dark";
}

function notify(text) {
  Object.assign($("#notice"), { hidden: false, textContent: text });
  clearTimeout(noticeTimer);
  noticeTimer = setTimeout(() => ($("#notice").hidden = true), NOTICE_MS);
}

function showTiles() {
  const { streams, side } = valley.view;
  const inState = (wanted) => streams.filter(({ state }) => state === wanted).length;
  const up = [...valley.relays.values()].filter(({ down }) => !down).length;
  const { fullest = 0, latest } = samples.at(-1) ?? {};
  const age_s = latest && Math.round(valley.view.t - latest.t);
  const tile = (name, value, bad) => html`<div><dt>${name}</dt><dd class="${bad && "bad"}">${value}</dd></div>`;
  show($("#tiles"), [
    tile("Relays up", `${up} of ${valley.relays.size}`, up < valley.relays.size),
    tile("Active streams", inState("active")),
    tile("Stalled", inState("stalled"), inState("stalled") > 0),
    tile("Video granted", mbps(streams.reduce((sum, { kbps }) => sum + kbps, 0))),
    tile(age_s > 5 ? `Of the optimum, ${age_s} s ago` : "Of the optimum", latest?.optimum ? percent(latest.utility / latest.optimum) : "–"),
    tile("Fullest group", percent(fullest), fullest > 1),
  ]);
  show($("#controls"), [
    button("viewer", "Start a viewer"),
    button("fadeBusiest", "Fade the busiest link"),
    side.length ? button("heal", "Heal the cut", {}, "main") : button("cut", "Cut the valley in two"),
    [...valley.links.values()].some((link) => link.fade < 1) && button("mendAll", "Mend all links", {}, "main"),
  ]);
}

function showCharts() {
  const [now, span] = [valley.view.t, Number($("#span").value)];
  const recent = samples.filter(({ t }) => t > now - span);
  const series = (from, key) => thin(from.map((sample) => [sample.t, sample[key]]));
  const [utility, fullest] = [series(recent, "utility"), series(recent, "fullest")];
  const optimum = series(recent.map(({ latest }) => latest).filter(Boolean), "optimum");
  const top = (least, points) => 1.05 * Math.max(least, ...points.map(([, value]) => value));
  const lines = (reference, actual) => [{ kind: "reference", points: reference }, { kind: "actual", points: actual }];
  plot($("#utility"), { now, span, lines: lines(optimum, utility), top: top(1, [...optimum, ...utility]), label: String });
  plot($("#fullest"), { now, span, lines: lines([[now - span, MAX_LOAD], [now, MAX_LOAD]], fullest), top: top(1.1, fullest), label: percent });
}

function showAll() {
  showTiles();
  showCharts();
  showStreams(valley, wantedState);
  panel.show();
  player.show();
  map.mark(panel.marked);
}

async function refresh() {
  try {
    const [view, fresh] = await Promise.all([ask("view"), ask("samples", { after: samples.at(-1)?.t ?? 0 })]);
    if (view.run !== valley.layout.run) return location.reload();
    valley.update(view);
    samples = [...samples, ...fresh.filter(({ t }) => !(t <= samples.at(-1)?.t))].slice(-KEPT_SAMPLES);
    await panel.fetch?.();
    $("#offline").hidden = true;
  } catch {
    Object.assign($("#offline"), { hidden: false, textContent: "The map's server does not answer, so this picture is old. Trying again…" });
  }
  showAll();
}

async function choose() {
  panel = panelFor(valley, location.hash.slice(1).split("/").map(decodeURIComponent));
  $("#details").scrollTop = 0;
  await refresh();
  map.reveal(panel.marked.relays);
}

addEventListener("click", async ({ target }) => {
  const given = target.closest("[data-do]")?.dataset;
  if (!given) return;
  try {
    await actions[given.do]({ ...given });
  } catch (error) {
    notify(`That did not work: ${error.message}`);
  }
  await refresh();
});
addEventListener("keydown", ({ key }) => key === "Escape" && (location.hash = ""));
addEventListener("hashchange", choose);
addEventListener("resize", showAll);
$("#search").oninput = $("#span").onchange = showAll;

$("#name").textContent = valley.layout.name;
document.title = `${valley.layout.name} · airfare`;
await choose();
for (;;) {
  await new Promise((wake) => setTimeout(wake, EVERY_MS));
  if (!document.hidden) await refresh().catch(reportError);
}
