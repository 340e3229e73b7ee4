// How the page says things.

import { html } from "./dom.js";

export const MAX_LOAD = 0.95;
export const MARKS = { active: "●", stalled: "◐", preempted: "‖", stopped: "○" };

export const mbps = (kbps) => `${Number((kbps / 1000).toPrecision(3))} Mbps`;
export const percent = (share) => `${Math.round(100 * share)}%`;
export const count = (number, noun) => `${number.toLocaleString("en")} ${noun}${number === 1 ? "" : "s"}`;
export const address = (...chosen) => `#${chosen.map(encodeURIComponent).join("/")}`;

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

export const stateOf = ({ state, kbps }) =>
  html`<span class="${state}">${MARKS[state]} ${state === "active" ? mbps(kbps) : state}</span>`;

export const button = (action, label, given = {}, kind = "") =>
  html`<button class="${kind}" data-do="${action}" ${Object.entries(given).map(([key, value]) => html`data-${key}="${value}" `)}>${label}</button>`;
