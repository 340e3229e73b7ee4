// Draws the mesh on a canvas, and lets one pan, zoom and choose.

import { $ } from "./dom.js";
import { band, percent } from "./words.js";

const WIDTHS = { idle: 1, light: 2, busy: 3, full: 4, over: 7 };
const REACH_PX = 9;
const MOST_LABELS = 80;

export class MeshMap {
  #canvas = $("#map");
  #pen = this.#canvas.getContext("2d");
  #camera = { x: 0, y: 0, scale: 1 };
  #moved = false;
  #frame = 0;
  #drag = null;
  #marked = { relays: [], links: [] };

  constructor(valley, choose) {
    this.valley = valley;
    const canvas = this.#canvas;
    new ResizeObserver(() => (this.#moved ? this.redraw() : this.fit())).observe(canvas);
    canvas.onwheel = (event) => {
      event.preventDefault();
      this.zoom(Math.exp(-event.deltaY / (event.deltaMode ? 15 : 400)), event.offsetX, event.offsetY);
    };
    canvas.onpointerdown = (event) => {
      this.#drag = { x: event.offsetX, y: event.offsetY, far: false };
      canvas.setPointerCapture(event.pointerId);
    };
    canvas.onpointermove = (event) => (this.#drag ? this.#pan(event) : this.#hover(event));
    canvas.onpointerleave = canvas.onpointercancel = () => (($("#tip").hidden = true), (this.#drag = null));
    canvas.onpointerup = (event) => {
      const { relay, link } = this.#at(event);
      if (this.#drag && !this.#drag.far) choose(relay ? ["relay", relay.id] : link ? ["link", link.a, link.b] : []);
      this.#drag = null;
    };
  }

  /** `relays` are ids to ring and name; `links` stand out from the rest; the links of `group` are shaded. */
  mark(marked) {
    this.#marked = marked;
    this.redraw();
  }

  fit() {
    this.#camera = this.#framing([...this.valley.relays.values()], 40);
    this.#moved = false;
    this.redraw();
  }

  /** Moves to some relays, if they are out of sight or too small to make out. */
  reveal(ids) {
    const relays = ids.map((id) => this.valley.relays.get(id)).filter(Boolean);
    if (!relays.length || (relays.every((relay) => this.#inSight(relay)) && this.#crowd().length <= 2 * MOST_LABELS)) return;
    const whole = this.#framing([...this.valley.relays.values()], 40).scale;
    const camera = this.#framing(relays, 110);
    this.#camera = { ...camera, scale: Math.min(camera.scale, whole * Math.max(1, Math.sqrt(this.valley.relays.size / 50))) };
    this.#moved = true;
    this.redraw();
  }

  zoom(factor, x = this.#canvas.clientWidth / 2, y = this.#canvas.clientHeight / 2) {
    const camera = this.#camera;
    const shift = (1 - 1 / factor) / camera.scale;
    camera.x += (x - this.#canvas.clientWidth / 2) * shift;
    camera.y -= (y - this.#canvas.clientHeight / 2) * shift;
    camera.scale *= factor;
    this.#moved = true;
    this.redraw();
  }

  redraw() {
    this.#frame ||= requestAnimationFrame(() => {
      this.#frame = 0;
      this.#draw();
    });
  }

  #framing(relays, margin) {
    const [xs, ys] = [relays.map((relay) => relay.x_m), relays.map((relay) => relay.y_m)];
    const [left, right, low, high] = [Math.min(...xs), Math.max(...xs), Math.min(...ys), Math.max(...ys)];
    const room = (pixels, metres) => Math.max(50, pixels - 2 * margin) / Math.max(metres, 1e-3);
    const scale = Math.min(room(this.#canvas.clientWidth, right - left), room(this.#canvas.clientHeight, high - low));
    return { x: (left + right) / 2, y: (low + high) / 2, scale };
  }

  #inSight = ({ x, y }) => x > 0 && y > 0 && x < this.#canvas.width / devicePixelRatio && y < this.#canvas.height / devicePixelRatio;
  #crowd = () => [...this.valley.relays.values()].filter(this.#inSight);
  #ends = (link) => [this.valley.relays.get(link.a), this.valley.relays.get(link.b)];

  #pan({ offsetX, offsetY }) {
    const [dx, dy] = [offsetX - this.#drag.x, offsetY - this.#drag.y];
    if (!this.#drag.far && Math.hypot(dx, dy) < 4) return;
    this.#drag = { x: offsetX, y: offsetY, far: true };
    this.#camera.x -= dx / this.#camera.scale;
    this.#camera.y += dy / this.#camera.scale;
    this.#moved = $("#tip").hidden = true;
    this.redraw();
  }

  #hover(event) {
    const { relay, link } = this.#at(event);
    const tip = $("#tip");
    tip.hidden = !relay && !link;
    this.#canvas.style.cursor = tip.hidden ? "" : "pointer";
    if (relay) tip.textContent = relay.trouble ? `${relay.id}: ${relay.trouble}` : relay.id;
    if (link) tip.textContent = `${link.a} – ${link.b}: ${link.broken ? "broken" : link.load === null ? "idle" : percent(link.load)}`;
    Object.assign(tip.style, { left: `${event.offsetX}px`, top: `${event.offsetY}px` });
  }

  #at({ offsetX: x, offsetY: y }) {
    const relay = nearest(this.valley.relays.values(), (relay) => Math.hypot(relay.x - x, relay.y - y));
    return relay ? { relay } : { link: nearest(this.valley.links.values(), (link) => distance(x, y, ...this.#ends(link))) };
  }

  #draw() {
    const { clientWidth: width, clientHeight: height } = this.#canvas;
    Object.assign(this.#canvas, { width: width * devicePixelRatio, height: height * devicePixelRatio });
    for (const relay of this.valley.relays.values()) {
      relay.x = width / 2 + (relay.x_m - this.#camera.x) * this.#camera.scale;
      relay.y = height / 2 - (relay.y_m - this.#camera.y) * this.#camera.scale;
    }
    const style = getComputedStyle(this.#canvas);
    const crowd = this.#crowd();
    const look = { colour: (name) => style.getPropertyValue(`--${name}`), size: Math.max(0.4, Math.min(1, 13 / Math.sqrt(crowd.length))) };
    this.#pen.scale(devicePixelRatio, devicePixelRatio);
    Object.assign(this.#pen, { lineCap: "round", lineJoin: "round", textAlign: "center", font: `11px ${style.fontFamily}` });
    this.#drawLinks(look);
    this.#drawNames(crowd, look);
    this.#drawRelays(crowd, look);
    this.#drawFades(look);
  }

  #stroke(links, colour, width, dash = []) {
    const pen = this.#pen;
    pen.beginPath();
    for (const [a, b] of links.map(this.#ends)) pen.moveTo(a.x, a.y), pen.lineTo(b.x, b.y);
    Object.assign(pen, { strokeStyle: colour, lineWidth: width }).setLineDash(dash);
    pen.stroke();
    pen.setLineDash([]);
  }

  #drawLinks({ colour, size }) {
    const byLoad = (links, scale) => {
      for (const [name, width] of Object.entries(WIDTHS))
        this.#stroke(links.filter((link) => !link.broken && band(link.load) === name), colour(name), width * scale);
      this.#stroke(links.filter((link) => link.broken), colour("bad"), 2, [1, 4]);
    };
    const [all, marked] = [[...this.valley.links.values()], this.#marked.links];
    this.#pen.globalAlpha = 0.25;
    this.#stroke(this.#marked.group ?? [], colour("soft"), 20 * size);
    this.#pen.globalAlpha = marked.length ? 0.55 : 1;
    byLoad(all, size);
    this.#pen.globalAlpha = 1;
    this.#stroke(marked, colour("ink"), 11 * size);
    this.#stroke(marked, colour("card"), 8 * size);
    byLoad(marked, size);
  }

  #drawFades({ colour }) {
    const pen = this.#pen;
    for (const link of [...this.valley.links.values()].filter(({ fade }) => fade > 0 && fade < 1)) {
      const [a, b] = this.#ends(link);
      const [x, y] = [(a.x + b.x) / 2, (a.y + b.y) / 2];
      pen.beginPath();
      pen.roundRect(x - 23, y - 8, 46, 16, 8);
      pen.fillStyle = colour("ink");
      pen.fill();
      pen.fillStyle = colour("card");
      pen.fillText(`▼ ${percent(1 - link.fade)}`, x, y + 4);
    }
  }

  #drawRelays(crowd, { colour, size }) {
    const pen = this.#pen;
    const [soft, ink, bad, card] = ["soft", "ink", "bad", "card"].map(colour);
    for (const { id, x, y, down, sends } of crowd) {
      const chosen = this.#marked.relays.includes(id);
      const radius = chosen ? 6 : (sends ? 5 : 4) * size;
      pen.beginPath();
      if (down) for (const lean of [-6, 6]) pen.moveTo(x - lean, y - 6), pen.lineTo(x + lean, y + 6);
      else if (sends) pen.rect(x - radius, y - radius, 2 * radius, 2 * radius);
      else pen.arc(x, y, radius, 0, 2 * Math.PI);
      Object.assign(pen, { fillStyle: chosen || (sends && size === 1) ? ink : soft, strokeStyle: down ? bad : card, lineWidth: down ? 3 : 2 * size });
      pen.stroke();
      pen.fill();
    }
  }

  /** The chosen relays' names come first, and a name that would cover another, or a relay, is left out. */
  #drawNames(crowd, { colour }) {
    const chosen = crowd.filter((relay) => this.#marked.relays.includes(relay.id));
    const written = [];
    for (const relay of new Set([...chosen, ...(crowd.length <= MOST_LABELS ? crowd : [])])) {
      const box = { x: relay.x, y: relay.y - 11, half: this.#pen.measureText(relay.id).width / 2 };
      const covers = ({ x, y, half = 0 }) => Math.abs(y - box.y) < 12 && Math.abs(x - box.x) < half + box.half + 3;
      const hides = (other) => other !== relay && covers({ x: other.x, y: other.y + 4 });
      if (written.some(covers) || (!chosen.includes(relay) && crowd.some(hides))) continue;
      written.push(box);
      Object.assign(this.#pen, { strokeStyle: colour("card"), fillStyle: colour(chosen.includes(relay) ? "ink" : "soft"), lineWidth: 4 });
      this.#pen.strokeText(relay.id, box.x, box.y);
      this.#pen.fillText(relay.id, box.x, box.y);
    }
  }
}

function nearest(things, distanceTo) {
  let [best, least] = [null, REACH_PX];
  for (const thing of things) {
    const away = distanceTo(thing);
    if (away < least) [best, least] = [thing, away];
  }
  return best;
}

function distance(x, y, a, b) {
  const [dx, dy] = [b.x - a.x, b.y - a.y];
  const along = Math.max(0, Math.min(1, ((x - a.x) * dx + (y - a.y) * dy) / (dx * dx + dy * dy || 1)));
  return Math.hypot(a.x + along * dx - x, a.y + along * dy - y);
}
