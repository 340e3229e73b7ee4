// What every panel is made of.

import { html } from "./dom.js";

export const MOST_ROWS = 12;

export const heading = (title) => html`<div class="row"><h2>${title}</h2><a class="last" href="#">Close</a></div>`;

export function table(headings, rows, most = MOST_ROWS) {
  if (!rows.length) return html`<p class="soft">None.</p>`;
  return html`<table><tr>${headings.map((text) => html`<th>${text}</th>`)}</tr>
    ${rows.slice(0, most).map((cells) => html`<tr>${cells.map((cell) => html`<td>${cell}</td>`)}</tr>`)}</table>
    ${rows.length > most && html`<p class="soft">And ${rows.length - most} more.</p>`}`;
}
