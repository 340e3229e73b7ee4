// Gives every relay a place on the map, in metres east and north of the mesh's middle.
//
// A relay with no known location is placed by its links, so that distances on the map follow hop counts. The method is
// stress minimisation by stochastic gradient descent (Zheng, Pawar and Goodman, 2018), with located relays held still.

const METRES_PER_DEGREE = 111200;
const USUAL_LINK_M = 300;
const ROUNDS = 15;
const MOST_PAIRS = 150000; // the page is frozen while they are worked through
const NEARBY_HOPS = 3; // among located relays, only those this close have a say in where a relay goes
const GOLDEN_ANGLE = 2.39996;

export const median = (values) => values.toSorted((a, b) => a - b)[values.length >> 1];

const neighbours = (relay, relays) => relay.links.map(({ a, b }) => relays.get(a === relay.id ? b : a));

export class Placer {
  #origin = null; // it never changes, so that the map does not slide as relays are found
  #guesses = new Map();
  #guessedFor = "";

  /** Sets `x_m` and `y_m` of each relay. */
  place(relays) {
    const all = [...relays.values()];
    const [located, others] = [all.filter(({ location }) => location), all.filter(({ location }) => !location)];
    this.#project(located);
    const question = `${located.length} ${others.map(({ id }) => id)}`;
    if (question !== this.#guessedFor) this.#guess(relays, located, others);
    this.#guessedFor = question;
    for (const relay of others) Object.assign(relay, this.#guesses.get(relay.id));
  }

  #project(located) {
    if (!located.length) return;
    this.#origin ??= { ...located[0].location };
    const across = METRES_PER_DEGREE * Math.cos((median(located.map(({ location }) => location.latitude)) * Math.PI) / 180);
    for (const relay of located) {
      relay.x_m = (relay.location.longitude - this.#origin.longitude) * across;
      relay.y_m = (relay.location.latitude - this.#origin.latitude) * METRES_PER_DEGREE;
    }
  }

  #guess(relays, located, others) {
    const lengths = located.flatMap((a) => neighbours(a, relays).filter((b) => b.location).map((b) => Math.hypot(a.x_m - b.x_m, a.y_m - b.y_m)));
    const hop_m = median(lengths.filter((length) => length > 1)) ?? USUAL_LINK_M;
    for (const relay of others) Object.assign(relay, this.#guesses.get(relay.id));
    scatter(relays, hop_m);
    const most = MOST_PAIRS / others.length;
    relax(others.flatMap((relay) => within(relay, relays, located.length ? NEARBY_HOPS : Infinity, most)), hop_m);
    this.#guesses = new Map(others.map(({ id, x_m, y_m }) => [id, { x_m, y_m }]));
  }
}

/** A first guess: beside a neighbour that has a place, or else east of everything. */
function scatter(relays, hop_m) {
  const placed = [...relays.values()].filter(({ x_m }) => x_m !== undefined);
  const rest = relays.values();
  for (let next = 0; placed.length < relays.size; next++) {
    while (next === placed.length) {
      const relay = rest.next().value;
      if (relay.x_m !== undefined) continue;
      const east = placed.reduce((most, other) => (other.x_m > most.x_m ? other : most), { x_m: 0, y_m: 0 });
      placed.push(Object.assign(relay, { x_m: east.x_m + 2 * hop_m, y_m: east.y_m }));
    }
    const { x_m, y_m } = placed[next];
    for (const relay of neighbours(placed[next], relays).filter((other) => other.x_m === undefined)) {
      const turn = GOLDEN_ANGLE * placed.length;
      placed.push(Object.assign(relay, { x_m: x_m + hop_m * Math.cos(turn), y_m: y_m + hop_m * Math.sin(turn) }));
    }
  }
}

/** The nearest relays to one, each as `[relay, other, hops]`. */
function within(relay, relays, mostHops, most) {
  const hopsTo = new Map([[relay, 0]]);
  for (const [other, hops] of hopsTo) {
    if (hops === mostHops || hopsTo.size > most) break;
    for (const next of neighbours(other, relays)) if (!hopsTo.has(next)) hopsTo.set(next, hops + 1);
  }
  return [...hopsTo].slice(1).map(([other, hops]) => [relay, other, hops]);
}

/** Moves each relay toward its right distance from each other one, in shuffled order and by ever smaller steps. */
function relax(pairs, hop_m) {
  const widest = pairs.reduce((most, [, , hops]) => Math.max(most, hops), 1);
  let seed = 1;
  for (let i = pairs.length - 1; i > 0; i--) {
    const j = (seed = (seed * 48271) % 2147483647) % (i + 1);
    [pairs[i], pairs[j]] = [pairs[j], pairs[i]];
  }
  for (let round = 0; round < ROUNDS; round++) {
    const step = widest ** 2 * (0.05 / widest ** 2) ** (round / (ROUNDS - 1));
    for (const [relay, other, hops] of pairs) {
      const [dx, dy] = [relay.x_m - other.x_m || 1, relay.y_m - other.y_m];
      const share = (Math.min(1, step / hops ** 2) * (1 - (hops * hop_m) / Math.sqrt(dx * dx + dy * dy))) / 2;
      relay.x_m -= share * dx;
      relay.y_m -= share * dy;
      if (other.location) continue;
      other.x_m += share * dx;
      other.y_m += share * dy;
    }
  }
}
