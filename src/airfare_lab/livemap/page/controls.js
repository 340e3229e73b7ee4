// The emulator's extension of the map: faults and viewers by hand, and a video player.

import { $, html, show } from "../page/dom.js";
import { answer, ask } from "../page/mesh.js";
import { address, button, percent } from "../page/words.js";
import { Player } from "./player.js";

const FADE = 0.4; // what is left of a link's capacity

const PLAYER = `<section id="player" class="card" aria-label="Video">
  <link rel="stylesheet" href="lab/player.css">
  <div id="screen"><video autoplay muted playsinline></video><span id="rendition"></span><div id="curtain" role="status"></div></div>
  <div id="viewing"></div>
</section>`;

async function tell(path, body) {
  const headers = { "Content-Type": "application/json" };
  return answer(await fetch(`api/${path}`, { method: "POST", headers, body: JSON.stringify(body) }));
}

export async function extend({ mesh, notify }) {
  let conditions = await ask("api/conditions");
  $("aside").insertAdjacentHTML("afterbegin", PLAYER);
  $("#offline").textContent = "This emulated mesh has ended, or does not answer, so this picture is old.";
  const player = new Player(mesh, await ask("api/video"), () => conditions.fades.length > 0);

  const factorOf = ({ a, b }) => conditions.fades.find((fade) => [a, b].every((end) => [fade.a, fade.b].includes(end)))?.factor ?? 1;
  const fade = async ({ a, b }, factor) => (conditions = await tell("fades", { a, b, factor }));
  const fault = async (what) => (conditions = await tell("faults", what));

  /** Of these links, the one that takes the most airtime: its fade is the surest to show. */
  async function fadeMostUsed(links, thenChoose) {
    const link = links.reduce((best, other) => (other.airtime > best.airtime ? other : best));
    await actions.fade(link);
    notify(`${link.a} – ${link.b} has lost 60% of its capacity.`);
    location.hash = thenChoose ?? address("link", link.a, link.b);
  }

  const actions = {
    fade: (ends) => fade(ends, FADE * factorOf(ends)),
    break: (ends) => fade(ends, 0),
    mend: (ends) => fade(ends, 1),
    mendAll: () => Promise.all(conditions.fades.map(actions.mend)),
    fadeBusiest: () => fadeMostUsed([...mesh.links.values()]),
    fadeVideo: () => fadeMostUsed(mesh.linksOn(player.stream.path), address("stream", player.stream.home, player.stream.name)),
    kill: ({ relay }) => fault({ do: "crash", relay }),
    restart: ({ relay }) => fault({ do: "restart", relay }),
    cut: () => fault({ do: "partition", side: half(mesh) }),
    heal: () => fault({ do: "heal" }),
    play: ({ relay }) => player.play(relay),
    stopVideo: () => player.stop(),
    stop: ({ home, name }) => tell("stops", { home, name }),
    async viewer({ relay }) {
      notify("Asking the mesh for airtime…");
      const { home, name, admitted, words } = await tell("viewers", { to: relay });
      notify(words);
      if (admitted) location.hash = address("stream", home, name);
    },
  };

  return {
    actions,
    fetch: async () => (conditions = await ask("api/conditions")),
    show() {
      player.show();
      show($("#controls"), [
        button("viewer", "Start a viewer"),
        button("fadeBusiest", "Fade the busiest link"),
        conditions.side.length ? button("heal", "Heal the cut", {}, "main") : button("cut", "Cut the valley in two"),
        conditions.fades.length > 0 && button("mendAll", "Mend all links", {}, "main"),
      ]);
    },
    badge: (link) => factorOf(link) < 1 && `▼ ${percent(1 - factorOf(link))}`,
    linkControls: ({ a, b }) => html`<div class="row">
      ${factorOf({ a, b }) > 0 && [button("fade", "Fade by 60%", { a, b }), button("break", "Take down", { a, b })]}
      ${factorOf({ a, b }) < 1 && button("mend", "Mend", { a, b }, "main")}</div>`,
    relayControls: ({ id: relay }) => html`<div class="row">
      ${conditions.crashed.includes(relay) ? button("restart", "Restart", { relay }, "main") : button("kill", "Kill", { relay })}
      ${button("viewer", "Start a viewer here", { relay })}
      ${player.source.url && button("play", "Play the video here", { relay })}</div>`,
    streamControls: ({ home, name, state }) => state !== "stopped" && button("stop", "Stop", { home, name }, "last"),
  };
}

/** The half of the relays at one end of the mesh's longer axis. */
function half(mesh) {
  const relays = [...mesh.relays.values()];
  const reach = (axis) => Math.max(...relays.map((relay) => relay[axis])) - Math.min(...relays.map((relay) => relay[axis]));
  const axis = reach("x_m") >= reach("y_m") ? "x_m" : "y_m";
  return relays.sort((a, b) => a[axis] - b[axis]).slice(0, relays.length / 2).map((relay) => relay.id);
}
