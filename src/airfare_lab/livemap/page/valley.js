// What the page knows of the mesh: its layout, and the server's latest view of it.

export async function ask(path, query = {}) {
  return answer(await fetch(`api/${path}?${new URLSearchParams(query)}`, { signal: AbortSignal.timeout(12000) }));
}

export async function tell(path, body) {
  const headers = { "Content-Type": "application/json" };
  return answer(await fetch(`api/${path}`, { method: "POST", headers, body: JSON.stringify(body) }));
}

async function answer(response) {
  if (response.ok) return response.json();
  throw new Error(await response.json().then(({ error }) => error, () => response.statusText));
}

const pair = (a, b) => (a < b ? `${a}\n${b}` : `${b}\n${a}`);

export const hops = (path) => path.slice(1).map((to, i) => [path[i], to]);

export class Valley {
  constructor(layout) {
    this.layout = layout;
    this.relays = new Map(layout.relays.map((relay) => [relay.id, { ...relay, links: [] }]));
    this.links = new Map(layout.links.map((link) => [pair(link.a, link.b), { ...link }]));
    for (const link of this.links.values()) for (const end of [link.a, link.b]) this.relays.get(end).links.push(link);
  }

  update(view) {
    this.view = view;
    const side = new Set(view.side);
    const senders = new Set(view.streams.map((stream) => stream.home));
    for (const relay of this.relays.values()) {
      relay.trouble = Object.hasOwn(view.troubles, relay.id) ? view.troubles[relay.id] : null;
      relay.down = ["killed", "paused", "silent"].includes(relay.trouble);
      relay.sends = senders.has(relay.id);
    }
    [...this.links.values()].forEach((link, i) => {
      Object.assign(link, { load: null, airtime: 0, fade: 1 }, view.links[i]);
      link.cut = side.has(link.a) !== side.has(link.b);
      link.broken = link.cut || link.fade === 0 || this.relays.get(link.a).down || this.relays.get(link.b).down;
    });
  }

  link(a, b) {
    return this.links.get(pair(a, b));
  }

  stream(home, name) {
    return this.view.streams.find((stream) => stream.home === home && stream.name === name);
  }

  crossing(link) {
    const key = pair(link.a, link.b);
    return this.view.streams.filter(({ state, path }) => state === "active" && hops(path).some((hop) => pair(...hop) === key));
  }

  /** The half of the relays at one end of the valley's longer axis. */
  half() {
    const relays = [...this.relays.values()];
    const reach = (axis) => Math.max(...relays.map((relay) => relay[axis])) - Math.min(...relays.map((relay) => relay[axis]));
    const axis = reach("x_m") >= reach("y_m") ? "x_m" : "y_m";
    return relays.sort((a, b) => a[axis] - b[axis]).slice(0, relays.length / 2).map((relay) => relay.id);
  }
}
