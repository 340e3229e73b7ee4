// The searchable list of streams.

import { $, html, show } from "./dom.js";
import { MARKS, address, count, meter, stateOf } from "./words.js";

const MOST_ROWS = 150;
const MOST_RELAYS = 5;
const ORDER = ["stalled", "preempted", "active", "stopped"];
const byName = new Intl.Collator("en", { numeric: true }).compare;

export function showStreams(valley, wantedState) {
  const search = $("#search").value.trim().toLowerCase();
  const matches = (name) => name.toLowerCase().includes(search);
  const found = valley.view.streams.filter(({ name, home, to, state, path }) => [name, home, to, state, ...path].some(matches));
  const listed = found
    .filter(({ state }) => !wantedState || state === wantedState)
    .sort((a, b) => ORDER.indexOf(a.state) - ORDER.indexOf(b.state) || byName(a.name, b.name));
  const relays = search ? [...valley.relays.values()].filter(({ id }) => matches(id)).sort((a, b) => a.id.length - b.id.length) : [];
  const chip = ([state, mark]) => html`<button data-do="filter" data-state="${state}" aria-pressed="${String(state === wantedState)}">
    ${mark} ${state} <b>${found.filter((stream) => stream.state === state).length}</b></button>`;
  show($("#states"), Object.entries(MARKS).map(chip));
  show($("#list"), [
    relays.slice(0, MOST_RELAYS).map(relayRow),
    listed.slice(0, MOST_ROWS).map(streamRow),
    listed.length > MOST_ROWS && note(`${listed.length - MOST_ROWS} more. Search to narrow the list.`),
    !listed.length && note(search || wantedState ? "No stream matches." : "No streams yet. Start a viewer, or play the video."),
  ]);
}

const note = (text) => html`<li><p class="soft">${text}</p></li>`;

const row = (to, content) => html`<li><a href="${to}" aria-current="${String(to === location.hash)}">${content}</a></li>`;

const relayRow = ({ id, links, trouble }) =>
  row(address("relay", id), html`<b>Relay ${id}</b><span class="soft">${trouble ?? count(links.length, "link")}</span>`);

const streamRow = (stream) =>
  row(address("stream", stream.home, stream.name), html`<b>${stream.name}</b>${stateOf(stream)}
    <span class="soft">${stream.home} → ${stream.to}</span>${meter(stream.layer / stream.layers)}`);
