// The searchable lists of streams and of relays.

import { $, html, show } from "./dom.js";
import { HEALTHS, MARKS, address, count, destination, healthOf, mbps, meter, stateOf } from "./words.js";

const MOST_ROWS = 150;
const MOST_RELAYS_FOUND = 5; // above the streams, in a search
const STREAM_ORDER = ["stalled", "preempted", "unknown", "active", "stopped"];
const RELAY_ORDER = ["down", "unhealthy", "unreadable", "unknown", "new", "up", "plain"];
const byName = new Intl.Collator("en", { numeric: true }).compare;

/** `tab` is "streams" or "relays", and `wanted` is the one state or health to list, if any. */
export function showList(mesh, { tab, wanted, households }) {
  const search = $("#search").value.trim().toLowerCase();
  const matches = (text) => text?.toLowerCase().includes(search);
  const relays = [...mesh.relays.values()].filter(({ id, url, version, keys, common }) => [id, url, version].some(matches) || [`key ${keys?.join(" ")}`, `settings ${common}`].includes(search));
  for (const button of $("#tabs").children) button.ariaPressed = String(button.dataset.tab === tab);
  const above = households.search.toLowerCase() === search ? Object.entries(households.byRelay).map(householdRows) : [];
  if (tab === "relays") return showRelays(relays, wanted, above);
  const streams = mesh.streams.filter(({ name, home, to, state, path }) => [name, home, to, state, ...path].some(matches));
  const named = search ? relays.filter(({ id }) => matches(id)).sort((a, b) => a.id.length - b.id.length) : [];
  const ifNone = mesh.relaysThatAre("unreadable", "unknown", "down", "new").length ? "No streams are known, but some relays cannot be read." : "No streams are running.";
  showStreams(streams, wanted, [named.slice(0, MOST_RELAYS_FOUND).map((relay) => relayRow(relay, `Relay ${relay.id}`)), above], search || wanted ? "No stream matches." : ifNone);
}

function showStreams(found, wanted, above, ifNone) {
  const listed = found
    .filter(({ state, home, name }) => (wanted ? state === wanted : state !== "stopped" || address("stream", home, name) === location.hash))
    .sort((a, b) => STREAM_ORDER.indexOf(a.state) - STREAM_ORDER.indexOf(b.state) || byName(a.name, b.name));
  const states = ["active", "stalled", "preempted", "stopped"];
  show($("#states"), states.map((state) => chip(state, `${MARKS[state]} ${state}`, found.filter((each) => each.state === state), wanted)));
  show($("#list"), [above, rows(listed, streamRow, ifNone)]);
}

function showRelays(found, wanted, households) {
  const listed = found
    .filter(({ health }) => !wanted || health === wanted)
    .sort((a, b) => RELAY_ORDER.indexOf(a.health) - RELAY_ORDER.indexOf(b.health) || byName(a.id, b.id));
  const healths = ["up", "down", "unhealthy", "unreadable", "unknown"];
  show($("#states"), healths.map((health) => chip(health, HEALTHS[health], found.filter((each) => each.health === health), wanted)));
  show($("#list"), [rows(listed, (relay) => relayRow(relay, relay.id), "No relay matches."), households]);
}

const chip = (value, label, members, wanted) =>
  html`<button data-do="filter" data-value="${value}" aria-pressed="${String(value === wanted)}">${label} <b>${members.length}</b></button>`;

const note = (text) => html`<li><p class="soft">${text}</p></li>`;

const rows = (listed, draw, ifNone) => [
  listed.slice(0, MOST_ROWS).map(draw),
  listed.length > MOST_ROWS && note(`${listed.length - MOST_ROWS} more. Search to narrow the list.`),
  !listed.length && note(ifNone),
];

const row = (to, content) => html`<li><a href="${to}" aria-current="${String(to === location.hash)}">${content}</a></li>`;

const relayRow = (relay, title) =>
  row(address("relay", relay.id), html`<b>${title}</b>${healthOf(relay)}
    <span class="soft">${count(relay.links.length, "link")}</span><span class="soft">${relay.version}</span>`);

const householdRows = ([relay, found]) =>
  found?.map(({ name, prefixes: [prefix], ceiling_kbps }) =>
    row(address("household", relay, prefix), html`<b>⌂ <bdi>${name}</bdi></b><span class="soft">${ceiling_kbps && mbps(ceiling_kbps)}</span>
      <span class="soft">${prefix}</span><span class="soft">from ${relay}</span>`),
  ) ?? note(`${relay} did not answer, so its households are missing.`);

const streamRow = (stream) =>
  row(address("stream", stream.home, stream.name), html`<b>${stream.name}</b>${stateOf(stream)}
    <span class="soft">${stream.home} → ${destination(stream)}</span>${meter(stream.layer / stream.layers)}`);
