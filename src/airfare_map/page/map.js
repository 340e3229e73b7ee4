// Draws the mesh on a canvas, and lets one pan, zoom and choose.

import { $ } from "./dom.js";
import { listen } from "./gestures.js";
import { median } from "./placing.js";
import { HEALTHS, TAIL_MARK, band, percent } from "./words.js";

const DASHES = [3, 6];
const WIDTHS = { idle: 1, light: 2, busy: 3, full: 4, over: 7 };
const REACH_PX = { mouse: 9, touch: 18 };
const SCALES = { least: 1e-5, most: 50 }; // in pixels a metre
const STRAY = 4; // a relay this many times further out than nine in ten is left outside the first view
const SCALE_BAR_PX = 110;
const SIGNS = { down: "✕", unhealthy: "!", unreadable: "?", unknown: "?" };
const MOST_LABELS = 80;

export class MeshMap {
  #canvas = $("#map");
  #pen = this.#canvas.getContext("2d");
  #camera = { x: 0, y: 0, scale: 1 };
  #moved = false; // until then, the view follows the mesh as it is found
  #frame = 0;
  #marked = { relays: [], links: [] };

  /** `choose` is told what was tapped. `badge` gives the label of a link, if it should have one. */
  constructor(mesh, choose, badge) {
    Object.assign(this, { mesh, badge });
    new ResizeObserver(() => this.redraw()).observe(this.#canvas);
    listen(this.#canvas, {
      pan: (dx, dy) => this.#pan(dx, dy),
      zoom: (...how) => this.zoom(...how),
      hover: (event) => this.#hover(event),
      tap: (event) => {
        const { relay, link } = this.#at(event);
        choose(relay ? ["relay", relay.id] : link ? ["link", link.a, link.b] : []);
      },
    });
  }

  /** `relays` are ids to ring and name; `links` stand out from the rest; the links of `group` are shaded. */
  mark(marked) {
    this.#marked = marked;
    this.#project();
    this.redraw();
  }

  fit() {
    this.#moved = false;
    this.redraw();
  }

  /** Moves to some relays, if they are out of sight or too small to make out. */
  reveal(ids) {
    const relays = ids.map((id) => this.mesh.relays.get(id)).filter(Boolean);
    if (!relays.length || (relays.every((relay) => this.#inSight(relay)) && this.#crowd().length <= 2 * MOST_LABELS)) return;
    const whole = this.#whole().scale;
    const camera = this.#framing(relays, Math.min(110, this.#canvas.clientWidth / 6));
    this.#camera = { ...camera, scale: Math.min(camera.scale, whole * Math.max(1, Math.sqrt(this.mesh.relays.size / 50))) };
    this.#moved = true;
    this.redraw();
  }

  zoom(factor, x = this.#canvas.clientWidth / 2, y = this.#canvas.clientHeight / 2) {
    const camera = this.#camera;
    factor = Math.max(SCALES.least, Math.min(SCALES.most, camera.scale * factor)) / camera.scale;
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

  /** One mistyped location must not shrink the mesh to a dot. */
  #whole() {
    const relays = [...this.mesh.relays.values()];
    const middle = { x: median(relays.map(({ x_m }) => x_m)), y: median(relays.map(({ y_m }) => y_m)) };
    const away = ({ x_m, y_m }) => Math.hypot(x_m - middle.x, y_m - middle.y);
    const limit = STRAY * relays.map(away).sort((a, b) => a - b)[Math.floor(0.9 * relays.length)];
    return this.#framing(relays.filter((relay) => away(relay) <= limit), 36);
  }

  #framing(relays, margin) {
    const [xs, ys] = [relays.map((relay) => relay.x_m), relays.map((relay) => relay.y_m)];
    const [left, right, low, high] = [Math.min(...xs), Math.max(...xs), Math.min(...ys), Math.max(...ys)];
    const room = (pixels, metres) => Math.max(50, pixels - 2 * margin) / Math.max(metres, 100);
    const scale = Math.min(room(this.#canvas.clientWidth, right - left), room(this.#canvas.clientHeight, high - low));
    return { x: (left + right) / 2, y: (low + high) / 2, scale };
  }

  #inSight = ({ x, y }) => x > 0 && y > 0 && x < this.#canvas.clientWidth && y < this.#canvas.clientHeight;
  #crowd = () => [...this.mesh.relays.values()].filter(this.#inSight);
  #ends = (link) => [this.mesh.relays.get(link.a), this.mesh.relays.get(link.b)];

  #pan(dx, dy) {
    this.#camera.x -= dx / this.#camera.scale;
    this.#camera.y += dy / this.#camera.scale;
    this.#moved = true;
    this.redraw();
  }

  #hover(event) {
    const { relay, link } = event ? this.#at(event) : {};
    const tip = $("#tip");
    tip.hidden = !relay && !link;
    this.#canvas.style.cursor = tip.hidden ? "" : "pointer";
    if (relay) tip.textContent = relay.health === "up" ? relay.id : `${relay.id} ${HEALTHS[relay.health]}`;
    if (link) tip.textContent = `${link.a} – ${link.b}: ${link.broken ? "broken" : link.unknown ? "unknown" : link.load === null ? "idle" : percent(link.load)}`;
    if (event) Object.assign(tip.style, { left: `${event.offsetX}px`, top: `${event.offsetY}px` });
  }

  #at({ offsetX: x, offsetY: y, pointerType }) {
    const reach = REACH_PX[pointerType] ?? REACH_PX.mouse;
    const relay = nearest(this.mesh.relays.values(), reach, (relay) => Math.hypot(relay.x - x, relay.y - y));
    return relay ? { relay } : { link: nearest(this.mesh.links.values(), reach, (link) => distance(x, y, ...this.#ends(link))) };
  }

  /** Sets each relay's `x` and `y` on the canvas. */
  #project() {
    const { clientWidth: width, clientHeight: height } = this.#canvas;
    if (!this.#moved) this.#camera = this.#whole();
    for (const relay of this.mesh.relays.values()) {
      relay.x = width / 2 + (relay.x_m - this.#camera.x) * this.#camera.scale;
      relay.y = height / 2 - (relay.y_m - this.#camera.y) * this.#camera.scale;
    }
  }

  #draw() {
    const { clientWidth: width, clientHeight: height } = this.#canvas;
    Object.assign(this.#canvas, { width: width * devicePixelRatio, height: height * devicePixelRatio });
    this.#project();
    const style = getComputedStyle(this.#canvas);
    const crowd = this.#crowd();
    const look = { colour: (name) => style.getPropertyValue(`--${name}`), size: Math.max(0.25, Math.min(1, Math.sqrt((width * height) / crowd.length) / 50)) };
    this.#pen.scale(devicePixelRatio, devicePixelRatio);
    Object.assign(this.#pen, { lineCap: "round", lineJoin: "round", textAlign: "center", font: `11px ${style.fontFamily}` });
    this.#drawLinks(look);
    this.#drawNames(crowd, look);
    this.#drawRelays(crowd, look);
    this.#drawBadges(look);
    this.#showScale();
  }

  /** Distances mean nothing until some relays have locations. */
  #showScale() {
    const most_m = SCALE_BAR_PX / this.#camera.scale;
    const unit = 10 ** Math.floor(Math.log10(most_m));
    const metres = [5, 2, 1].map((factor) => factor * unit).find((length) => length <= most_m);
    const hidden = [...this.mesh.relays.values()].filter(({ location }) => location).length < 2;
    Object.assign($("#scale"), { hidden, textContent: metres < 1000 ? `${metres} m` : `${metres / 1000} km` });
    $("#scale").style.width = `${metres * this.#camera.scale}px`;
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
      for (const [name, width] of Object.entries(WIDTHS)) {
        const alike = links.filter((link) => !link.broken && band(link.load) === name);
        this.#stroke(alike.filter(({ plain }) => !plain), colour(name), width * scale);
        this.#stroke(alike.filter(({ plain }) => plain), colour(name), width * scale, DASHES.map((length) => (length + width) * scale));
      }
      this.#stroke(links.filter((link) => link.broken), colour("bad"), 2, [1, 4]);
    };
    const [all, marked] = [[...this.mesh.links.values()], this.#marked.links];
    this.#pen.globalAlpha = 0.25;
    this.#stroke(this.#marked.group ?? [], colour("soft"), 20 * size);
    this.#pen.globalAlpha = marked.length ? 0.55 : 1;
    byLoad(all, size);
    this.#pen.globalAlpha = 1;
    this.#stroke(marked, colour("ink"), 11 * size);
    this.#stroke(marked, colour("card"), 8 * size);
    byLoad(marked, size);
  }

  #drawBadges({ colour }) {
    const pen = this.#pen;
    for (const link of [...this.mesh.links.values()].filter(this.badge)) {
      const [a, b] = this.#ends(link);
      const [x, y] = [(a.x + b.x) / 2, (a.y + b.y) / 2];
      pen.beginPath();
      pen.roundRect(x - 23, y - 8, 46, 16, 8);
      pen.fillStyle = colour("ink");
      pen.fill();
      pen.fillStyle = colour("card");
      pen.fillText(this.badge(link), x, y + 4);
    }
  }

  /** Relays in trouble are drawn last and larger, so that they stand out in a mesh of any size. */
  #drawRelays(crowd, { colour, size }) {
    const pen = this.#pen;
    const [soft, ink, bad, warn, card] = ["soft", "ink", "bad", "warn", "card"].map(colour);
    for (const { id, x, y, sends, location, health } of crowd.filter(({ health }) => !(health in SIGNS))) {
      const chosen = this.#marked.relays.includes(id);
      const radius = chosen ? 6 : (sends ? 5 : 4) * size;
      const shade = chosen || (sends && size === 1) ? ink : soft;
      pen.beginPath();
      if (sends) pen.rect(x - radius, y - radius, 2 * radius, 2 * radius);
      else if (health === "plain") for (const [dx, dy] of [[0, 1], [1, 0], [0, -1], [-1, 0], [0, 1]]) pen.lineTo(x + 1.2 * radius * dx, y + 1.2 * radius * dy);
      else pen.arc(x, y, radius, 0, 2 * Math.PI);
      Object.assign(pen, { fillStyle: location ? shade : card, strokeStyle: location ? card : shade, lineWidth: (location ? 2 : 3) * size });
      pen.stroke();
      pen.fill();
    }
    const radius = 2.5 + 5 * size;
    for (const { x, y, health } of crowd.filter(({ health }) => health in SIGNS)) {
      pen.beginPath();
      pen.arc(x, y, radius, 0, 2 * Math.PI);
      Object.assign(pen, { fillStyle: health === "down" ? bad : warn, strokeStyle: card, lineWidth: 2 });
      pen.stroke();
      pen.fill();
      Object.assign(pen, { fillStyle: card, font: `bold ${1.5 * radius}px sans-serif` });
      pen.fillText(SIGNS[health], x, y + 0.55 * radius);
    }
  }

  /** The names of chosen relays and of those in trouble come first, and a name that would cover another, or a relay, is left out. */
  #drawNames(crowd, { colour }) {
    const troubled = crowd.filter(({ health }) => health in SIGNS);
    const chosen = [...crowd.filter((relay) => this.#marked.relays.includes(relay.id)), ...(troubled.length <= MOST_LABELS / 4 ? troubled : [])];
    const written = [];
    for (const relay of new Set([...chosen, ...(crowd.length <= MOST_LABELS ? crowd : [])])) {
      const label = relay.id.split(TAIL_MARK).at(-1);
      const box = { x: relay.x, y: relay.y - 12, half: this.#pen.measureText(label).width / 2 };
      const covers = ({ x, y, half = 0 }) => Math.abs(y - box.y) < 12 && Math.abs(x - box.x) < half + box.half + 3;
      const hides = (other) => other !== relay && covers({ x: other.x, y: other.y + 4 });
      if (written.some(covers) || (!chosen.includes(relay) && crowd.some(hides))) continue;
      written.push(box);
      Object.assign(this.#pen, { strokeStyle: colour("card"), fillStyle: colour(chosen.includes(relay) ? "ink" : "soft"), lineWidth: 4 });
      this.#pen.strokeText(label, box.x, box.y);
      this.#pen.fillText(label, box.x, box.y);
    }
  }
}

function nearest(things, reach, distanceTo) {
  let [best, least] = [null, reach];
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
