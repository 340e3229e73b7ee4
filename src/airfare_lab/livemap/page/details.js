// The panel about whatever is chosen: a link, a relay or a stream.

import { plot } from "./chart.js";
import { $, html, show } from "./dom.js";
import { ask, hops } from "./valley.js";
import { address, button, count, linkLink, loadMeter, mbps, percent, relayLink, stateOf, streamLink } from "./words.js";

const MOST_ROWS = 12;
const WHY_EVERY_MS = 4000; // each asking crosses the stream's path and comes back

const heading = (title) => html`<div class="row"><h2>${title}</h2><a class="last" href="#">Close</a></div>`;

function table(headings, rows, most = MOST_ROWS) {
  if (!rows.length) return html`<p class="soft">None.</p>`;
  return html`<table><tr>${headings.map((text) => html`<th>${text}</th>`)}</tr>
    ${rows.slice(0, most).map((cells) => html`<tr>${cells.map((cell) => html`<td>${cell}</td>`)}</tr>`)}</table>
    ${rows.length > most && html`<p class="soft">And ${rows.length - most} more.</p>`}`;
}

const streamTable = (streams) =>
  table(["stream", "to", "grant"], streams.map((stream) => [streamLink(stream), relayLink(stream.to), stateOf(stream)]));

const loadOf = (link) => (link.broken ? html`<span class="bad">broken</span>` : loadMeter(link.load));

/** A panel has `marked` for the map, and `show`. A `fetch` brings what the view of the whole mesh leaves out. */
export function panelFor(valley, [kind, ...names]) {
  if (kind === "link" && valley.link(...names)) return new LinkPanel(valley, valley.link(...names));
  if (kind === "relay" && valley.relays.has(names[0])) return new RelayPanel(valley, valley.relays.get(names[0]));
  return kind === "stream" ? new StreamPanel(valley, ...names) : new Overview(valley);
}

class Overview {
  marked = { relays: [], links: [] };

  constructor(valley) {
    this.valley = valley;
  }

  show() {
    const links = [...this.valley.links.values()].filter(({ load, broken }) => load !== null && !broken).sort((a, b) => b.load - a.load);
    const troubled = [...this.valley.relays.values()].filter(({ trouble }) => trouble);
    show($("#details"), html`<h2>Choose a link, a relay or a stream</h2>
      <p class="soft">Links that interfere share the air as a <b>group</b>. A group's <b>price</b> rises when it is in demand,
        and each stream takes the layers of video that are worth the prices on its path.
        A fade can push a group over 95%; cuts bring it back within 2 s.</p>
      ${troubled.length > 0 && html`<h3>Relays in trouble</h3>
        ${table(["relay", "state"], troubled.map(({ id, trouble }) => [relayLink(id), trouble]), 5)}`}
      <h3>Fullest links</h3>
      ${table(["link", "load"], links.slice(0, 8).map((link) => [linkLink(link.a, link.b), loadOf(link)]))}`);
  }
}

class LinkPanel {
  facts = { capacity_kbps: null, guess_kbps: null, groups: [] };
  pointedAt = 0;

  constructor(valley, link) {
    Object.assign(this, { valley, link });
  }

  get marked() {
    const group = this.facts.groups[this.pointedAt];
    return { relays: [this.link.a, this.link.b], links: [this.link], group: group && this.#members(group) };
  }

  /** A guard lists each direction of a link by itself. */
  #members({ links }) {
    return [...new Set(links.map((ends) => this.valley.link(...ends)))].filter(Boolean);
  }

  async fetch() {
    this.facts = await ask("link", { a: this.link.a, b: this.link.b });
  }

  show() {
    const { a, b, channel, fade, cut, broken } = this.link;
    const { capacity_kbps, guess_kbps, groups } = this.facts;
    const streams = this.valley.crossing(this.link);
    const carried = streams.reduce((sum, { kbps }) => sum + kbps, 0);
    const groupRow = (group, index) => [
      html`<button data-do="group" data-index="${index}" aria-pressed="${String(index === this.pointedAt)}">${count(this.#members(group).length, "link")}</button>`,
      loadMeter(group.load),
      group.price.toFixed(2),
    ];
    show($("#details"), html`${heading(html`Link ${relayLink(a)} – ${relayLink(b)}`)}
      <p>Channel ${channel}. ${capacity_kbps ? `Carries ${mbps(carried)}; alone in the air it could carry ${mbps(capacity_kbps)}.` : "Idle."}
        ${guess_kbps ? `That was learned; the first guess was ${mbps(guess_kbps)}.` : ""}
        ${broken ? html`<b class="bad">${cut ? "Cut by the partition." : fade ? "One of its relays is down." : "Taken down."}</b>`
          : fade < 1 && html`<b>Faded by ${percent(1 - fade)}.</b>`}</p>
      <div class="row">${fade > 0 && [button("fade", "Fade by 60%", { a, b }), button("break", "Take down", { a, b })]}
        ${fade < 1 && button("mend", "Mend", { a, b }, "main")}</div>
      <h3>Its groups</h3>
      ${groups.length ? table(["shaded on the map", "load", "price of airtime"], groups.map(groupRow), 8)
        : html`<p class="soft">A link joins groups only while it carries a stream.</p>`}
      <h3>Streams on it</h3>${streamTable(streams)}`);
  }
}

class RelayPanel {
  constructor(valley, relay) {
    Object.assign(this, { valley, relay });
    this.marked = { relays: [relay.id], links: relay.links };
  }

  show() {
    const { id, url, trouble, links } = this.relay;
    const given = { relay: id };
    const streams = this.valley.view.streams.filter(({ home, to, path }) => [home, to, ...path].includes(id));
    const fullestFirst = links.toSorted((a, b) => (b.load ?? -1) - (a.load ?? -1));
    show($("#details"), html`${heading(`Relay ${id}`)}
      <p>${trouble ? html`<b class="bad">It ${trouble === "killed" ? "was" : "is"} ${trouble}.</b>` : "It is running."} Its API is at <code>${url}</code></p>
      <div class="row">
        ${trouble === "killed" ? button("restart", "Restart", given, "main") : button("kill", "Kill", given)}
        ${button("viewer", "Start a viewer here", given)}
        ${this.valley.layout.video.url && button("play", "Play the video here", given)}</div>
      <h3>Its links</h3>
      ${table(["link", "channel", "load"], fullestFirst.map((link) => [linkLink(link.a, link.b), link.channel, loadOf(link)]), Infinity)}
      <h3>Streams from, to or through it</h3>${streamTable(streams)}`);
  }
}

class StreamPanel {
  facts = null;
  why = null;
  #asked = { at: -Infinity, about: null, pending: false };

  constructor(valley, home, name) {
    Object.assign(this, { valley, home, name });
  }

  get stream() {
    return this.valley.stream(this.home, this.name);
  }

  get marked() {
    const { home, to, path = [] } = this.stream ?? {};
    return { relays: [home, to, ...path], links: hops(path).map((hop) => this.valley.link(...hop)).filter(Boolean) };
  }

  async fetch() {
    if (!this.stream) return;
    this.#askWhy();
    this.facts = await ask("stream", { home: this.home, name: this.name });
  }

  async #askWhy() {
    const about = `${this.stream.state} ${this.stream.kbps}`;
    if (about !== this.#asked.about) this.why = null;
    if (this.#asked.pending || (this.why && Date.now() < this.#asked.at + WHY_EVERY_MS)) return;
    this.#asked = { at: Date.now(), about, pending: true };
    this.why = await ask("why", { home: this.home, name: this.name }).catch(() => null);
    this.#asked.pending = false;
  }

  show() {
    const { stream, facts } = this;
    if (!stream) return show($("#details"), [heading(`Stream ${this.name}`), html`<p class="soft">Its home does not list it.</p>`]);
    const hopRow = ([a, b]) => [html`<a href="${address("link", a, b)}">${a} → ${b}</a>`, loadOf(this.valley.link(a, b))];
    const running = ["active", "stalled"].includes(stream.state);
    show($("#details"), html`${heading(`Stream ${stream.name}`)}
      <div class="row"><span><b>${stateOf(stream)}</b>${stream.layer > 0 && `, layer ${stream.layer} of ${stream.layers}`},
        ${relayLink(stream.home)} → ${relayLink(stream.to)}</span>
        ${running && button("stop", "Stop", { home: stream.home, name: stream.name }, "last")}</div>
      <div class="why">${(this.why ?? ["Asking its path why…"]).map((text) => html`<p>${text.replaceAll(" > ", "→")}</p>`)}</div>
      <h3>Layer over time, in Mbps</h3><div class="chart" id="layers"></div>
      ${stream.path.length > 1 && html`<h3>Path</h3>${table(["hop", "load"], hops(stream.path).map(hopRow))}`}`);
    if (!facts) return;
    plot($("#layers"), {
      lines: [{ kind: "actual", points: facts.history, steps: true }],
      now: this.valley.view.t,
      span: Number($("#span").value),
      top: 1.03 * facts.top_kbps,
      label: (kbps) => kbps / 1000,
    });
  }
}
