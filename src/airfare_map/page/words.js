// How the page says things.

import { html } from "./dom.js";

export const MAX_LOAD = 0.95;
export const MARKS = { active: "●", stalled: "◐", preempted: "‖", stopped: "○", unknown: "?" };
export const HEALTHS = { up: "● up", down: "✕ down", unhealthy: "▲ unhealthy", unreadable: "? unreadable", unknown: "? unknown", new: "○ not asked yet", plain: "◇ no relay" };
export const NOT_SURVEYED = -1;
export const [GAP, TAIL, TAIL_MARK] = [1, 2, " » "];

export const mbps = (kbps) => `${Number((kbps / 1000).toPrecision(3)).toLocaleString("en")} Mbps`;
export const percent = (share) => `${Math.round(100 * share)}%`;
export const count = (number, noun) => `${number.toLocaleString("en")} ${noun}${number === 1 ? "" : "s"}`;
export const address = (...chosen) => `#${chosen.map(encodeURIComponent).join("/")}`;

export const medium = ({ channel, plain }) => (channel === null ? "wire" : channel === NOT_SURVEYED ? "unknown" : String(channel)) + (plain ? " ◇" : "");

/** The relay at which a stream leaves the mesh, or else its address. */
export const destination = ({ to, path }) => (path.length && !path.at(-1).includes(TAIL_MARK) ? path.at(-1) : to);

export function duration(seconds) {
  const [size, unit] = [[86400, "d"], [3600, "h"], [60, "min"]].find(([size]) => seconds >= 2 * size) ?? [1, "s"];
  return `${Math.round(seconds / size)} ${unit}`;
}

export const ago = (seconds) => (seconds === undefined ? "never" : `${duration(seconds)} ago`);

export const relayLink = (id) => html`<a href="${address("relay", id)}">${id}</a>`;
export const linkLink = (a, b) => html`<a href="${address("link", a, b)}">${a} – ${b}</a>`;
export const streamLink = ({ home, name }) => html`<a href="${address("stream", home, name)}">${name}</a>`;

export function band(load) {
  if (load === null) return "idle";
  return load < 0.5 ? "light" : load < 0.8 ? "busy" : load < MAX_LOAD + 0.005 ? "full" : "over";
}

export const meter = (share, kind = "") =>
  html`<span class="meter ${kind}"><span style="width: ${percent(Math.min(1, share))}"></span></span>`;

export const loadMeter = (load) => (load === null ? "idle" : html`${percent(load)} ${meter(load, band(load))}`);

export const loadOf = (link) => (link.broken ? html`<span class="bad">broken</span>` : link.unknown ? "unknown" : loadMeter(link.load));

export const capacityOf = ({ capacity_kbps, only_from }) =>
  capacity_kbps === null ? "unknown" : mbps(capacity_kbps) + (only_from ? ` from ${only_from}, unknown the other way` : "");

export const priceOf = (link) => (link.gated ? "" : link.unknown ? "unknown" : link.price.toFixed(2));

export const healthOf = ({ health }) => html`<span class="${health}">${HEALTHS[health]}</span>`;

export const stateOf = ({ state, kbps }) =>
  html`<span class="${state}">${MARKS[state]} ${state === "active" ? mbps(kbps) : state}</span>`;

export const button = (action, label, given = {}, kind = "") =>
  html`<button class="${kind}" data-do="${action}" ${Object.entries(given).map(([key, value]) => html`data-${key}="${value}" `)}>${label}</button>`;
