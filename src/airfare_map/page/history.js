// A gate's history: the charts of one link or household, and the list of those that were congested most.

import { plot, thin } from "./chart.js";
import { $, html, show } from "./dom.js";
import { ask } from "./mesh.js";
import { heading, table } from "./parts.js";
import { address, button, duration, mbps, percent } from "./words.js";

const DAY_S = 86400;
const HOUR_STYLE = { weekday: "short", hour: "2-digit", minute: "2-digit" };
const FRESH_MS = 60000; // A gate writes once a minute.
const CHOICES = { days: { "0.125": "3 h", "1.0": "Day", "7.0": "Week", "30.0": "Month", "365.0": "Year" }, way: { down: "Down", up: "Up" } };

/** What the reader has chosen. It holds from one panel to the next. */
export const chosen = { days: "1.0", way: "down" };

const choices = (key) => Object.entries(CHOICES[key]).map(([value, label]) => button("history", label, { key, value }, value === chosen[key] ? "main" : ""));

const worse = ({ down, up }) => ((up.congested_s ?? 0) > (down.congested_s ?? 0) ? up : down);

const way = (period) => worse(period) === period.up && ", uploads";

const OWN_RADIO = "its own radio";

const hopLink = (home, name) => name === OWN_RADIO ? name : name && html`<a href="${address("hop", home, name)}"><bdi>${name}</bdi></a>`;

/** One question to a gate's relay. It is asked again when the choice of days changes, or the answer is old. */
class Question {
  #answers = new Map();

  constructor(what, query) {
    Object.assign(this, { what, query });
  }

  /** It is undefined until the relay has been asked, and null if that has no such history. */
  get answer() {
    return this.#answers.get(chosen.days)?.answer;
  }

  async fetch() {
    const { days } = chosen;
    if (Date.now() < this.#answers.get(days)?.at + FRESH_MS) return;
    const { now, answer } = await ask(`api/history/${this.what}`, { ...this.query, days });
    this.#answers.set(days, { at: Date.now(), answer: answer && { ...answer, now } });
  }

  get excuse() {
    return html`<p class="soft">${this.answer === undefined ? "Asking its relay…" : "Its relay has no such history, or does not answer."}</p>`;
  }
}

export class Charts extends Question {
  get markup() {
    const head = html`<h3>History</h3><div class="row">${choices("days")}<span class="last">${choices("way")}</span></div>`;
    if (!this.answer) return [head, this.excuse];
    const causes = new Set(this.answer.periods.map((period) => period[chosen.way].limited_by).filter(Boolean));
    const chart = (id, title) => html`<p class="soft">${title}</p><div class="chart" id="history-${id}"></div>`;
    return [
      head,
      chart("rate", html`Mbps, and <i class="reference"></i>its ${this.what === "link" ? "capacity" : "share or plan"}`),
      chart("congested", this.what === "link" ? "Time in which it was full" : "Time in which a full link held it back"),
      causes.size > 0 && html`<p>Held back by ${[...causes].map((name, i) => [i > 0 && ", ", hopLink(this.query.home, name)])}.</p>`,
      chart("delay", "Round trip of pings, in ms"),
      chart("loss", "Pings lost"),
    ];
  }

  /** Call it once `markup` is on the page. */
  draw() {
    if (!this.answer) return;
    const use = (period) => period[chosen.way];
    const limit = (period) => (this.what === "link" ? undefined : use(period).congested_kbps) ?? use(period).limit_kbps;
    const rates = [this.#lines("reference", (period) => limit(period) / 1000), this.#lines("actual", (period) => (use(period).kbps ?? 0) / 1000)];
    this.#plot("rate", rates.flat(), 1, String);
    this.#plot("congested", this.#lines("actual", (period) => (use(period).congested_s ?? 0) / period.seconds), 0.1, percent);
    this.#plot("delay", this.#lines("actual", (period) => period.round_trip_ms), 10, String);
    this.#plot("loss", this.#lines("actual", (period) => period.loss), 0.04, percent);
  }

  /** A line for each run of periods that have the figure, so that a time with no record stays empty. */
  #lines(kind, figure) {
    const { periods, span_s } = this.answer;
    const lines = [];
    for (const period of periods.filter((each) => Number.isFinite(figure(each)))) {
      if (lines.at(-1)?.until !== period.at) lines.push({ kind, points: [], steps: true });
      lines.at(-1).points.push([period.at, figure(period)]);
      lines.at(-1).until = period.at + span_s;
    }
    return kind === "actual" ? lines.map((line) => ({ ...line, points: [line.points[0], ...thin(line.points)] })) : lines;
  }

  #plot(id, lines, least, label) {
    const top = 1.05 * Math.max(least, ...lines.flatMap(({ points }) => points.map(([, value]) => value)));
    plot($(`#history-${id}`), { lines, now: this.answer.now, span: DAY_S * chosen.days, top, label, isDated: true });
  }
}

/** One of a gate's links, which need not lie between two relays. */
export class HopPanel {
  #charts;

  get marked() {
    return { relays: [this.names[0]], links: [] };
  }

  get charts() {
    return (this.#charts ??= new Charts("link", { home: this.names[0], link: this.names[1] }));
  }

  async fetch() {
    await this.charts.fetch();
  }

  show() {
    show($("#details"), [heading(html`Link <bdi>${this.names[1]}</bdi>`), this.charts.markup]);
    this.charts.draw();
  }
}

export class WorstPanel {
  #question;

  get marked() {
    return { relays: [this.names[0]], links: [] };
  }

  get question() {
    return (this.#question ??= new Question("worst", { home: this.names[0] }));
  }

  async fetch() {
    await this.question.fetch();
  }

  show() {
    const [[home], { answer, excuse }] = [this.names, this.question];
    const linkRow = ({ key, total, worst_at }) => {
      const { congested_s, congested_kbps, gain_kbps = 0 } = worse(total);
      const when = new Date(1000 * worst_at).toLocaleString("en-GB", answer.span_s < DAY_S ? HOUR_STYLE : { dateStyle: "medium", timeZone: "UTC" });
      return [[hopLink(home, key), way(total), html`<br><span class="soft">worst: ${when}</span>`], duration(congested_s), mbps(congested_kbps), percent((gain_kbps * total.seconds) / (congested_kbps * congested_s))];
    };
    const householdRow = ({ key, name, total }) =>
      [html`<a href="${address("household", home, key)}"><bdi>${name}</bdi></a>`, duration(worse(total).congested_s), [hopLink(home, worse(total).limited_by), way(total)]];
    show($("#details"), html`${heading(`Most congested behind ${home}`)}<div class="row">${choices("days")}</div>
      ${answer ? html`<h3>Links</h3>${table(["link", "full for", "at", "gain if doubled"], answer.links.map(linkRow))}
        <h3>Households</h3>${table(["household", "held back for", "by"], answer.households.map(householdRow))}` : excuse}`);
  }
}
