// The panel about whatever is chosen: a link, a relay, a stream or a household.

import { plot } from "./chart.js";
import { $, html, show } from "./dom.js";
import { Charts, HopPanel, WorstPanel } from "./history.js";
import { ask, hops } from "./mesh.js";
import { MOST_ROWS, heading, table } from "./parts.js";
import { GAP, NOT_SURVEYED, TAIL_MARK, address, ago, capacityOf, count, destination, healthOf, linkLink, loadOf, loadMeter, mbps, medium, priceOf, relayLink, stateOf, streamLink } from "./words.js";

const WHY_EVERY_MS = 4000; // each question crosses the stream's path and comes back
const MEANINGS = {
  down: "It does not answer, and no neighbour has heard it since. It has stopped, or it is cut off.",
  unreadable: "It is running, but the map cannot read it.",
  unknown: "The map cannot tell whether it is running.",
  new: "A neighbour has named it, and the map has not asked it yet.",
  plain: "These routers run no relay, so they count as one link, and nothing is guaranteed on it.",
};

const streamTable = (streams) =>
  table(["stream", "to", "bitrate"], streams.map((stream) => [streamLink(stream), destination(stream), stateOf(stream)]));

const facts = (pairs) => html`<dl class="facts">${pairs.filter(([, value]) => value).map(([name, value]) => html`<dt>${name}</dt><dd>${value}</dd>`)}</dl>`;

/** How many relays have each value, the commonest first. A click lists them, by a search for `prefix` and the value. */
function census(title, values, prefix = "") {
  const counts = new Map();
  for (const value of values.filter(Boolean)) counts.set(value, (counts.get(value) ?? 0) + 1);
  const finder = (value) => html`<button class="plain" data-do="findRelays" data-search="${prefix}${value}">${value}</button>`;
  return table([title, "relays"], [...counts].sort(([, a], [, b]) => b - a).map(([value, number]) => [finder(value), number]));
}

function remarks(relays, field) {
  const all = relays.flatMap((relay) => relay[field].map((words) => html`<p>At ${relayLink(relay.id)}, ${words}.</p>`));
  return [all.slice(0, MOST_ROWS / 2), all.length > MOST_ROWS / 2 && html`<p class="soft">And ${all.length - MOST_ROWS / 2} more.</p>`];
}

const historyLinks = (relays) =>
  relays.filter(({ has_gate }) => has_gate).slice(0, MOST_ROWS).map(({ id }) => html`<p><a href="${address("worst", id)}">History: what was congested behind ${id}</a></p>`);

function pathTable(mesh, path) {
  const hopRow = ([a, b]) => {
    const link = mesh.link(a, b);
    return [html`<a href="${address("link", a, b)}">${a} → ${b.split(TAIL_MARK).at(-1)}</a>${link?.plain && " ◇"}`, link && loadOf(link), link && priceOf(link)];
  };
  return path.length > 1 && html`<h3>Path</h3>${table(["hop", "load", "price"], hops(path).map(hopRow), Infinity)}
    ${mesh.linksOn(path).some(({ plain }) => plain) && html`<p class="soft">◇ Through routers with no relay, where nothing is guaranteed.</p>`}`;
}

/** A panel has `marked` for the map, and `show`. A `fetch` brings what the view of the whole mesh leaves out. */
export function panelFor(mesh, extension, [kind, ...names]) {
  const panels = new Map([["link", LinkPanel], ["relay", RelayPanel], ["stream", StreamPanel], ["household", HouseholdPanel], ["hop", HopPanel], ["worst", WorstPanel]]);
  return Object.assign(new (panels.get(kind) ?? Overview)(), { mesh, extension, names });
}

class Overview {
  marked = { relays: [], links: [] };

  show() {
    const { mesh } = this;
    const troubled = ["down", "unhealthy", "unreadable", "unknown"].flatMap((health) => mesh.relaysThatAre(health));
    const links = [...mesh.links.values()].filter(({ load }) => load !== null).sort((a, b) => b.load - a.load);
    const isUp = (id) => !["down", "unknown"].includes(mesh.relays.get(id).health);
    const broken = [...mesh.links.values()].filter(({ a, b, broken }) => broken && isUp(a) && isUp(b));
    const answered = [...mesh.relays.values()].filter(({ version }) => version);
    const unapplied = answered.filter(({ unapplied }) => unapplied);
    const gates = [...mesh.relays.values()].filter(({ unmanaged }) => unmanaged?.length);
    const worries = [[[...new Set([...troubled, ...unapplied])], "relay"], [broken, "link"], [gates, "gate"]].filter(([all]) => all.length).map(([all, noun]) => count(all.length, noun));
    const calm = mesh.relaysThatAre("new").length ? "Finding the relays…" : "All relays and links are working";
    const headline = worries.length ? `${worries.join(" and ")} to look at` : calm;
    if (!answered.length) return show($("#details"), html`<h2>No relay has answered yet</h2>
      ${[...mesh.relays.values()].map(({ id, reason }) => html`<p><code>${id}</code>: ${reason ?? "Asking…"}</p>`)}`);
    show($("#details"), html`<h2>${headline}</h2>
      ${troubled.length > 0 && table(["relay", "health", "last answer"], troubled.map((relay) => [relayLink(relay.id), healthOf(relay), ago(relay.age_s)]), 6)}
      ${broken.length > 0 && html`<h3>Broken links between running relays</h3>
        ${table(["link", "channel"], broken.map((link) => [linkLink(link.a, link.b), medium(link)]), 4)}`}
      ${gates.length > 0 && html`<h3>Unmanaged households</h3>
        ${remarks(gates, "unmanaged")}`}
      ${unapplied.length > 0 && html`<h3>Settings not in force</h3>${remarks(unapplied, "unapplied")}`}
      ${historyLinks(answered)}
      <h3>Fullest links</h3>
      ${table(["link", "load", "price"], links.slice(0, 6).map((link) => [link.gated ? html`<a href="${address("link", link.a, link.b)}"><bdi>${link.gated[0]}</bdi></a>` : linkLink(link.a, link.b), loadOf(link), priceOf(link)]))}
      <h3>Versions</h3>${census("version", answered.map(({ version }) => version))}
      <h3>Fingerprints</h3>${census("keys, the signing one first", answered.map(({ keys }) => keys?.join(" ")), "key ")}
      ${census("common settings", answered.map(({ common }) => common), "settings ")}
      <p class="soft">Links that interfere with each other share their airtime as a <b>group</b>. A link's <b>load</b> is the share of
        airtime that is reserved in its fullest group, and airfare keeps it at or under 95%. Behind a gate, it is the share of the link's capacity that is in use. Its <b>price</b> rises as
        streams compete for that airtime, so a high price shows where more capacity would help most.</p>`);
  }
}

class LinkPanel {
  details = null;
  pointedAt = 0;
  #charts;

  get marked() {
    const [link, group] = [this.mesh.link(...this.names), this.details?.groups[this.pointedAt]];
    return { relays: this.names, links: link ? [link] : [], group: group && this.#members(group) };
  }

  /** A relay lists each direction of a link by itself. */
  #members({ links }) {
    return [...new Set(links.map(([a, b]) => this.mesh.link(a, b) ?? this.mesh.link(a, a + TAIL_MARK + b)))].filter(Boolean);
  }

  /** A gate's stated link has a history, and no groups to ask for. */
  get charts() {
    const { b, gated } = this.mesh.link(...this.names) ?? {};
    return gated && (this.#charts ??= new Charts("link", { home: b.split(TAIL_MARK)[0], link: gated[0] }));
  }

  async fetch() {
    if (this.charts) return this.charts.fetch();
    const [a, b] = this.names;
    this.details = await ask("api/link", { a, b });
  }

  show() {
    const link = this.mesh.link(...this.names);
    if (!link) return show($("#details"), [heading("Link"), html`<p class="soft">No relay reports this link.</p>`]);
    if (link.gated) return this.#showGated(link);
    const { guess_kbps, groups } = this.details ?? {};
    const streams = this.mesh.crossing(link);
    const groupRow = (group, index) => [
      html`<button data-do="group" data-index="${index}" aria-pressed="${String(index === this.pointedAt)}">${count(this.#members(group).length, "link")}</button>`,
      loadMeter(group.load),
      group.price.toFixed(2),
    ];
    show($("#details"), html`${heading(html`Link ${relayLink(link.a)} – ${relayLink(link.b)}`)}
      ${link.broken && html`<p><b class="bad">It is broken:</b> one of its ends does not hear the other.</p>`}
      ${link.plain && html`<p>It ${link.plain === GAP ? "crosses" : "leads to"} routers that run no relay, so nothing is guaranteed on it.</p>`}
      ${facts([
        ["Channel", medium(link)],
        ["Capacity", link.capacity_kbps !== 0 && `${capacityOf(link)}${guess_kbps ? `, learned from a first guess of ${mbps(guess_kbps)}` : ""}`],
        ["Video", mbps(streams.reduce((sum, { kbps }) => sum + kbps, 0))],
      ])}
      ${this.extension.linkControls?.(link)}
      <h3>Its groups</h3>
      ${groups?.length ? table(["shaded on the map", "load", "price"], groups.map(groupRow), 8)
        : html`<p class="soft">${link.channel === NOT_SURVEYED ? "It has none, because no stream crosses it. Its households are still held to its capacity." : link.unknown ? "They are unknown, because the map cannot read one of its relays." : groups ? "A link joins groups only while it carries a stream." : "Asking its relays…"}</p>`}
      <h3>Streams on it</h3>${streamTable(streams)}`);
  }

  #showGated(link) {
    const [name, , down, up] = link.gated;
    const words = ([capacity, isLearned, , , households, stated, rate]) =>
      `${mbps(rate)} of ${capacity ? mbps(capacity) : "an unknown capacity"}${isLearned && stated ? `, which is stated as ${mbps(stated)}` : ""}, for ${count(households, "busy household")}`;
    show($("#details"), html`${heading(html`Link <bdi>${name}</bdi>`)}
      ${facts([["Load", loadOf(link)], ["Down", words(down)], ["Up", words(up)]])}
      ${this.charts.markup}<h3>Streams on it</h3>${streamTable(this.mesh.crossing(link))}`);
    this.charts.draw();
  }
}

class RelayPanel {
  get marked() {
    return { relays: this.names, links: this.mesh.relays.get(this.names[0])?.links ?? [] };
  }

  show() {
    const [id] = this.names;
    const relay = this.mesh.relays.get(id);
    if (!relay) return show($("#details"), [heading(`Relay ${id}`), html`<p class="soft">The map has not found this relay.</p>`]);
    const streams = this.mesh.streams.filter(({ home, path, state }) => state !== "stopped" && [home, ...path].includes(id));
    const fullestFirst = relay.links.toSorted((a, b) => (b.load ?? -1) - (a.load ?? -1));
    const linkRow = (link) => [
      html`<a href="${address("link", link.a, link.b)}">${link.a === id ? link.b : link.a}</a>`,
      medium(link),
      link.broken ? "" : capacityOf(link),
      loadOf(link),
    ];
    const { latitude, longitude } = relay.location ?? {};
    show($("#details"), html`${heading(`Relay ${id}`)}
      <p><b>${healthOf(relay)}</b> ${MEANINGS[relay.health]} ${relay.reason}</p>
      ${relay.unapplied && remarks([relay], "unapplied")}
      ${relay.health !== "plain" && facts([
        ["Version", relay.version],
        ["Key", relay.keys && html`<code>${relay.keys[0]}</code>${relay.keys.length > 1 && html`, and it accepts <code>${relay.keys.slice(1).join(", ")}</code>`}`],
        ["Settings", relay.common && html`common <code>${relay.common}</code>, own <code>${relay.own}</code>`],
        ["Households", relay.households && `${relay.households.toLocaleString("en")} listed`],
        ["Mode", relay.observe_only && "It only observes, and shapes no traffic."],
        ["Last answer", ago(relay.age_s)],
        ["API", relay.url && html`<code>${relay.url}</code>`],
        ["Location", relay.location ? `${latitude.toFixed(5)}, ${longitude.toFixed(5)}` : "Unknown, so it is drawn near its neighbours."],
      ])}
      ${relay.health !== "plain" && this.extension.relayControls?.(relay)}
      ${historyLinks([relay])}
      <h3>Its links</h3>${table(["to", "channel", "capacity", "load"], fullestFirst.map(linkRow), Infinity)}
      <h3>Streams from, to or through it</h3>${streamTable(streams)}`);
  }
}

class StreamPanel {
  bitrates = [];
  why = null;
  #asked = { at: -Infinity, about: null };

  get stream() {
    return this.mesh.stream(...this.names);
  }

  get #about() {
    return `${this.stream.state} ${this.stream.kbps}`;
  }

  get marked() {
    const path = this.stream?.path ?? [];
    return { relays: [this.names[0], ...path], links: this.mesh.linksOn(path) };
  }

  async fetch() {
    if (!this.stream) return;
    const [home, name] = this.names;
    this.bitrates = await ask("api/stream", { home, name });
    const about = this.#about;
    if (about !== this.#asked.about) this.why = null;
    if (this.why && Date.now() < this.#asked.at + WHY_EVERY_MS) return;
    this.#asked = { at: Date.now(), about };
    this.why = await ask("api/why", { home, name });
  }

  show() {
    const { stream } = this;
    if (!stream) return show($("#details"), [heading(`Stream ${this.names[1]}`), html`<p class="soft">Its relay does not list it.</p>`]);
    const why = this.#about === this.#asked.about ? this.why : null;
    const unknownFor = stream.state === "unknown" ? this.mesh.relays.get(stream.home).age_s : 0;
    show($("#details"), html`${heading(`Stream ${stream.name}`)}
      <div class="row"><span><b>${stateOf(stream)}</b>${stream.layer > 0 && `, layer ${stream.layer} of ${stream.layers}`},
        from ${relayLink(stream.home)} to ${stream.to}</span>${this.extension.streamControls?.(stream)}</div>
      <div class="why">${(why ?? ["Asking its path what limits it…"]).map((text) => html`<p>${text.replaceAll(" > ", "→")}</p>`)}</div>
      <h3>Bitrate, in Mbps</h3><div class="chart" id="bitrates"></div>
      ${pathTable(this.mesh, stream.path)}`);
    plot($("#bitrates"), {
      lines: [{ kind: "actual", points: this.bitrates, steps: true, until: this.mesh.t - unknownFor }],
      now: this.mesh.t,
      span: Number($("#span").value),
      top: 1.1 * Math.max(1000, ...this.bitrates.map(([, kbps]) => kbps)),
      label: (kbps) => kbps / 1000,
    });
  }
}

/** Its relay measures the household's traffic for each answer, so it is asked only once, and then on request. */
class HouseholdPanel {
  answer = null;
  #charts;

  get charts() {
    return (this.#charts ??= new Charts("household", { home: this.names[0], search: this.names[1] }));
  }

  get path() {
    const { path = [], tail } = this.answer ?? {};
    return tail ? [...path, path.at(-1) + TAIL_MARK + tail] : path;
  }

  get marked() {
    return { relays: [this.names[0], ...this.path], links: this.mesh.linksOn(this.path) };
  }

  /** Returns true if the map should move to show a new answer. */
  async fetch() {
    if (this.answer) return void (this.mesh.relays.get(this.names[0])?.has_gate && (await this.charts.fetch()));
    this.answer = await ask("api/household", { home: this.names[0], search: this.names[1] });
    this.askedAt = new Date();
    return true;
  }

  show() {
    const { found: [household] = [], sentence = "Measuring its traffic, and asking its path…", route, stream } = this.answer ?? {};
    show($("#details"), html`${heading(html`⌂ <bdi>${household?.name ?? this.names[1]}</bdi>`)}
      <div class="why"><p>${sentence}</p>${route && html`<p>${route}</p>`}</div>
      ${this.answer && html`<div class="row"><span class="soft">As of ${this.askedAt.toLocaleTimeString()}</span>
        <button class="last" data-do="askAgain">Ask again</button></div>`}
      ${household && facts([
        ["Addresses", html`<code>${household.prefixes.join(", ")}</code>`],
        ["Ceiling", household.ceiling_kbps ? mbps(household.ceiling_kbps) : "None"],
        ["Weight", household.weight ?? 1],
        ["Stream", stream && streamLink({ home: this.names[0], name: stream })],
      ])}
      ${pathTable(this.mesh, this.path)}
      ${this.mesh.relays.get(this.names[0])?.has_gate && this.charts.markup}`);
    if ($("#history-rate")) this.charts.draw();
  }
}
