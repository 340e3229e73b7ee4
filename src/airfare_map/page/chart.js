// A small chart of values over time.

import { html, show } from "./dom.js";
import { duration } from "./words.js";

const MARGIN = { left: 40, right: 4, top: 8, bottom: 18 };

/** Each line is `{ kind, points: [[t, value]] }`, with `steps` if a value holds until the next, and the last `until` then. */
export function plot(element, { lines, now, span, top, label, isDated }) {
  const [right, bottom] = [element.clientWidth - MARGIN.right, element.clientHeight - MARGIN.bottom];
  const x = (t) => (right - (Math.max(0, Math.min(now - t, span)) / span) * (right - MARGIN.left)).toFixed(1);
  const y = (value) => (bottom - (Math.min(value, top) / top) * (bottom - MARGIN.top)).toFixed(1);
  const trace = ({ points, steps, until = now }) => {
    const move = ([t, value], i) => (i && steps ? `H${x(t)}V${y(value)}` : `${i ? "L" : "M"}${x(t)},${y(value)}`);
    return points.map(move).join("") + (steps && points.length ? `H${x(until)}` : "");
  };
  show(element, html`<svg role="img" aria-label="The last ${duration(span)}">
    ${ticks(top).map((value) => html`<line x1="${MARGIN.left}" x2="${right}" y1="${y(value)}" y2="${y(value)}"/>
      <text x="${MARGIN.left - 5}" y="${y(value)}" dy="4" text-anchor="end">${label(value)}</text>`)}
    ${isDated ? dates(now, span).map(([t, text]) => html`<text x="${x(t)}" y="${bottom + 15}" text-anchor="middle">${text}</text>`)
      : html`<text x="${MARGIN.left}" y="${bottom + 15}">${duration(span)} ago</text>
        <text x="${right}" y="${bottom + 15}" text-anchor="end">now</text>`}
    ${lines.map((line) => html`<path class="${line.kind}" d="${trace(line)}"/>`)}
  </svg>`);
}

/** Four times along the axis, by the reader's clock. */
function dates(now, span) {
  const style = span > 86400 ? { day: "numeric", month: "short" } : { hour: "2-digit", minute: "2-digit", hourCycle: "h23" };
  return [7, 5, 3, 1].map((eighths) => now - (eighths * span) / 8).map((t) => [t, new Date(1000 * t).toLocaleString("en-GB", style)]);
}

function ticks(top) {
  const unit = 10 ** Math.floor(Math.log10(top / 4));
  const step = [1, 2, 5, 10].map((factor) => factor * unit).find((size) => top / size < 4.5);
  return Array.from({ length: Math.floor(top / step) + 1 }, (_, i) => Number((i * step).toPrecision(3)));
}

/** At most `most` points, each the highest of those that it stands for, so that no peak is lost. */
export function thin(points, most = 400) {
  const size = Math.ceil(points.length / most);
  const kept = [];
  for (let i = 0; i < points.length; i += size) kept.push(points.slice(i, i + size).reduce((a, b) => (b[1] > a[1] ? b : a)));
  return kept;
}
