// Joins the page's parts, follows the server, and carries out clicks.

import { plot, thin } from "./chart.js";
import { panelFor } from "./details.js";
import { $, html, show } from "./dom.js";
import { chosen } from "./history.js";
import { showList } from "./list.js";
import { MeshMap } from "./map.js";
import { Mesh, ask } from "./mesh.js";
import { MAX_LOAD, address, mbps, percent } from "./words.js";

const RELAYS_A_SECOND = 250; // a larger mesh is fetched less often, since the page itself may be read across the mesh
const OVERDUE_MS = 4000; // after which an unanswered request shows that the picture is old
const NOTICE_MS = 5000;
const TYPING_MS = 350; // households are looked up across the mesh, so only once the typing has paused
const KEPT_SAMPLES = 14400;

setTheme(localStorage.theme ?? (matchMedia("(prefers-color-scheme: dark)").matches ? "dark" : "light"));

const mesh = new Mesh();
const listing = { tab: "streams", wanted: "", households: { search: "", byRelay: {} } };
let [panel, samples, noticeTimer, typingTimer, fetchingDetails, firstClicked] = [null, [], 0, 0, null, null];

const { about, mesh: firstView } = await firstAnswer();
mesh.update(firstView);

/**
 * An extension adds controls to the page, as the emulator does for its faults. All its members are optional: `actions`,
 * `fetch()`, `show()`, `badge(link)`, `linkControls(link)`, `relayControls(relay)` and `streamControls(stream)`.
 */
const extension = about.extension ? await (await import(about.extension)).extend({ mesh, notify }) : {};
const map = new MeshMap(mesh, (names) => (location.hash = address(...names)), (link) => extension.badge?.(link));

const actions = {
  theme: () => setTheme((localStorage.theme = document.documentElement.dataset.theme === "dark" ? "light" : "dark")),
  zoom: ({ factor }) => map.zoom(Number(factor)),
  fit: () => map.fit(),
  tab: ({ tab }) => Object.assign(listing, { tab, wanted: "" }),
  filter: ({ value }) => (listing.wanted = value === listing.wanted ? "" : value),
  group: ({ index }) => (panel.pointedAt = Number(index)),
  history: ({ key, value }) => ((chosen[key] = value), void refreshDetails()),
  askAgain: () => ((panel.answer = null), void refreshDetails()),
  findRelays({ search }) {
    actions.tab({ tab: "relays" });
    $("#search").value = search;
    $("#lists").scrollIntoView({ block: "nearest" });
  },
  ...extension.actions,
};

function sleep(ms) {
  return new Promise((wake) => setTimeout(wake, ms));
}

async function firstAnswer() {
  for (;;) {
    const news = await ask("api/view", { after: Infinity }).catch(() => null);
    if (news) return news;
    $("#offline").hidden = false;
    await sleep(1000);
  }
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
  const inState = (...wanted) => mesh.streams.filter(({ state }) => wanted.includes(state)).length;
  const [down, unasked] = [mesh.relaysThatAre("down", "unknown").length, mesh.relaysThatAre("new").length];
  const fullest = Math.max(0, ...[...mesh.links.values()].map(({ load }) => load ?? 0));
  const tile = (name, value, bad) => html`<div><dt>${name}</dt><dd class="${bad && "bad"}">${value}</dd></div>`;
  const figure = (name, value, bad) => tile(name, mesh.relaysThatAre("up", "unhealthy").length ? value : "?", bad);
  show($("#tiles"), [
    tile(unasked ? "Relays found" : "Relays up", `${mesh.relayCount - down - unasked} of ${mesh.relayCount}`, down > 0),
    figure("Streams", inState("active")),
    figure("Interrupted", inState("stalled", "preempted"), inState("stalled", "preempted") > 0),
    inState("unknown") > 0 && tile("Unknown", inState("unknown"), true),
    figure("Video", mbps(mesh.streams.reduce((sum, { kbps }) => sum + kbps, 0))),
    figure("Top load", percent(fullest), fullest > 1),
  ]);
}

function showCharts() {
  const [now, span] = [mesh.t, Number($("#span").value)];
  const recent = samples.filter(([t]) => t > now - span);
  const granted = thin(recent.map(([t, kbps]) => [t, kbps / 1000]));
  const fullest = thin(recent.map(([t, , load]) => [t, load]));
  const top = (least, points) => 1.05 * Math.max(least, ...points.map(([, value]) => value));
  const limit = { kind: "reference", points: [[now - span, MAX_LOAD], [now, MAX_LOAD]] };
  plot($("#granted"), { now, span, lines: [{ kind: "actual", points: granted }], top: top(1, granted), label: String });
  plot($("#fullest"), { now, span, lines: [limit, { kind: "actual", points: fullest }], top: top(1.1, fullest), label: percent });
}

function showAll() {
  showTiles();
  showCharts();
  showList(mesh, listing);
  panel.show();
  extension.show?.();
  map.mark(panel.marked);
}

/** The details come from the relays themselves, which may be slow or dead, so the rest of the page does not wait. */
async function refreshDetails() {
  const fetching = panel;
  if (fetchingDetails === fetching) return;
  fetchingDetails = fetching;
  const hasNewPath = await fetching.fetch?.().catch(() => {});
  if (fetchingDetails === fetching) fetchingDetails = null;
  panel.show();
  map.mark(panel.marked);
  if (hasNewPath) map.reveal(panel.marked.relays);
}

async function refresh() {
  const overdue = setTimeout(() => ($("#offline").hidden = false), OVERDUE_MS);
  try {
    const last = () => samples.at(-1)?.[0] ?? 0;
    const query = [["after", last()], ...panel.marked.relays.map((id) => ["watch", id])];
    const [news] = await Promise.all([ask("api/view", query), extension.fetch?.()]);
    if (news.about.started_at !== about.started_at) return location.reload();
    if (news.mesh.t > mesh.t) mesh.update(news.mesh);
    samples = [...samples, ...news.samples.filter(([t]) => t > last())].slice(-KEPT_SAMPLES);
    $("#offline").hidden = true;
    refreshDetails();
  } catch {
    $("#offline").hidden = false;
  }
  clearTimeout(overdue);
  showAll();
}

async function findHouseholds() {
  const search = $("#search").value.trim();
  const byRelay = search.length < 2 ? {} : await ask("api/households", { search }).catch(() => null);
  if (search !== $("#search").value.trim()) return;
  if (byRelay) listing.households = { search, byRelay };
  else typingTimer = setTimeout(findHouseholds, 3 * TYPING_MS);
  showList(mesh, listing);
}

function type() {
  clearTimeout(typingTimer);
  typingTimer = setTimeout(findHouseholds, TYPING_MS);
  showList(mesh, listing);
}

function chosenNames() {
  try {
    return location.hash.slice(1).split("/").map(decodeURIComponent);
  } catch {
    return [];
  }
}

async function choose() {
  panel = panelFor(mesh, extension, chosenNames());
  $("#details").scrollTop = 0;
  showAll();
  if (panel.marked.relays.length) $("#mesh").scrollIntoView({ block: "nearest" });
  await refresh();
  map.reveal(panel.marked.relays);
}

addEventListener("click", async ({ target, detail: clicks }) => {
  const given = target.closest("[data-do]")?.dataset;
  if (clicks < 2) firstClicked = given?.do;
  if (!given || given.do !== firstClicked) return; // The first click of two may have put another button there.
  try {
    await actions[given.do]({ ...given });
  } catch (error) {
    notify(`That did not work: ${error.message}`);
  }
  showAll();
});
addEventListener("keydown", ({ key }) => key === "Escape" && (location.hash = ""));
addEventListener("hashchange", choose);
addEventListener("resize", showAll);
$("#search").oninput = type;
$("#span").onchange = showAll;

$("#name").textContent = about.title;
document.title = about.title ? `${about.title} · airfare` : "airfare";
await choose();
for (;;) {
  await sleep(1000 * Math.max(1, mesh.relayCount / RELAYS_A_SECOND));
  if (!document.hidden) await refresh().catch(reportError);
}
