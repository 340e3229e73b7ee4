// Lists the origin's titles, plays one, and says in a sentence why the picture is low or paused.

const $ = (selector) => document.querySelector(selector);
const make = (tag, properties) => Object.assign(document.createElement(tag), properties);

const ASK_EVERY_MS = 2000;
const LOW_FOR_MS = 6000; // Every stream begins low, which is not worth a remark.
const RETRY_MS = 3000;
const FROZEN_MS = 4000; // After an outage the old connection may wait for minutes, so a new one is opened after this.
const LEAST_BUFFER_S = 1;
const NO_ANSWER = "The video's server cannot be reached just now. The video goes on by itself when it can.";
const NO_PLAYER = "This browser cannot play the video. Try another, or one of the addresses below.";

const video = $("video");
const screenName = Math.random().toString(36).slice(2); // It tells this screen from others in the same house.

function bufferedAheadS() {
  const { buffered, currentTime } = video;
  const ranges = Array.from({ length: buffered.length }, (_, i) => [buffered.start(i), buffered.end(i)]);
  return (ranges.find(([start, end]) => start <= currentTime && currentTime <= end)?.[1] ?? currentTime) - currentTime;
}

class Viewing {
  #hls = null;
  #timer = 0;
  #over = false;
  #failedAt = null;
  #canLoadAgain = false; // Only a download has failed, so the player can go on with what it has.
  #hadOutage = false; // since the video was last opened
  #moved = { to: 0, at: 0 }; // the video's position, and when that last changed or had a reason not to
  #resumeAt = 0;
  #lowSince = null;
  #isPaused = false; // by the viewer
  #isStopped = false; // by an operator

  constructor(title) {
    this.title = title;
    this.url = new URL(`screen/${screenName}/${title.hls}`, location.href);
    video.onplay = video.onpause = () => (this.#isPaused = video.paused && !video.error);
    this.#open();
    this.#check();
  }

  goOnAfterStop() {
    if (!this.#isStopped) return;
    this.#isStopped = this.#isPaused = false;
    this.#reopen();
    this.#timer = setTimeout(() => this.#check(), ASK_EVERY_MS);
  }

  close() {
    this.#over = true;
    clearTimeout(this.#timer);
    this.#detach();
    navigator.sendBeacon(this.url);
  }

  #open() {
    this.#detach();
    this.#failedAt = null;
    this.#hadOutage = false;
    if (window.Hls?.isSupported()) {
      this.#hls = new Hls({ startPosition: this.#resumeAt || -1 });
      this.#hls.on(Hls.Events.ERROR, (_, { fatal, type }) => fatal && this.#fail(type === Hls.ErrorTypes.NETWORK_ERROR));
      this.#hls.loadSource(this.url.href);
      this.#hls.attachMedia(video);
    } else {
      video.onerror = () => this.#fail();
      video.src = this.#resumeAt ? `${this.url}#t=${this.#resumeAt}` : this.url;
    }
    if (!this.#isPaused) video.play().catch(() => {}); // If the browser wants a tap first, its own button shows.
  }

  #detach() {
    this.#hls?.destroy();
    this.#hls = video.onerror = null;
    video.removeAttribute("src");
    video.load();
  }

  #fail(canLoadAgain = false) {
    this.#canLoadAgain = canLoadAgain && (this.#canLoadAgain || !this.#failedAt);
    this.#failedAt ??= Date.now();
    if (!this.title.live) this.#resumeAt = video.currentTime || this.#resumeAt;
  }

  async #check() {
    const report = await this.#report();
    if (this.#over) return;
    this.#say(report);
    const mayRetry = !["refused", "stopped"].includes(report.state);
    this.#isStopped = report.state === "stopped";
    if (this.#isStopped) return; // An operator meant it, so the page does not start again by itself.
    if (this.#isFrozenAfterOutage(report)) this.#reopen();
    else if (this.#failedAt && mayRetry && Date.now() > this.#failedAt + RETRY_MS) this.#retry();
    this.#timer = setTimeout(() => this.#check(), ASK_EVERY_MS);
  }

  /** On a path that is only slow, a new connection would throw away half a segment and gain nothing. */
  #isFrozenAfterOutage({ state }) {
    this.#hadOutage ||= !state || state === "stalled";
    const shouldMove = ["active", "unmanaged"].includes(state) && !video.paused && !video.ended;
    if (!shouldMove || video.currentTime !== this.#moved.to) this.#moved = { to: video.currentTime, at: Date.now() };
    return this.#hadOutage && Date.now() > this.#moved.at + FROZEN_MS;
  }

  /** Opening the video again empties its buffer, so that waits until the buffer has been played. */
  #retry() {
    if (!this.#canLoadAgain || bufferedAheadS() < LEAST_BUFFER_S) return this.#reopen();
    this.#failedAt = null;
    this.#hls.startLoad(video.currentTime, true);
  }

  #reopen() {
    this.#fail();
    this.#open();
  }

  async #report() {
    const url = `${this.url}${this.url.search ? "&" : "?"}airfare-status`;
    try {
      return await (await fetch(url, { signal: AbortSignal.timeout?.(8000) })).json();
    } catch {
      return { message: NO_ANSWER };
    }
  }

  /** A player that borrows idle air may play above its grant, so only the page can tell that its picture is low. */
  #say({ state, message, if_low, best_height }) {
    if (video.videoHeight > 0 && video.videoHeight < best_height) message ||= if_low;
    const low = state === "active" && message;
    this.#lowSince = low ? (this.#lowSince ?? Date.now()) : null;
    const tooSoon = low && Date.now() < this.#lowSince + LOW_FOR_MS;
    const unplayable = !this.#hls && !video.canPlayType("application/vnd.apple.mpegurl");
    const failed = this.#failedAt && !(this.#canLoadAgain && bufferedAheadS() >= LEAST_BUFFER_S) ? "The video could not be played. Trying again…" : "";
    $("#notice").textContent = unplayable ? NO_PLAYER : (!tooSoon && message) || failed;
    if (state === "stopped") $("#notice").append(" Choose it again in a while to go on.");
  }
}

function showAddresses(title) {
  const addresses = { "For phones, televisions and VLC": title.hls, "For mpv, ffplay and GStreamer": title.auto };
  if (title.manifest !== title.hls) addresses["As DASH"] = title.manifest;
  const entry = ([use, url]) => [make("dt", { textContent: use }), make("dd", { textContent: new URL(url, location.href) })];
  $("#addresses").replaceChildren(...Object.entries(addresses).flatMap(entry));
}

function showTitles(titles) {
  const item = ({ name, hls }) => {
    const li = make("li");
    li.append(make("a", { href: `#${hls}`, textContent: name }));
    return li;
  };
  for (const [section, live] of [[$("#channels"), true], [$("#films"), false]]) {
    const items = titles.filter((title) => title.live === live).map(item);
    section.querySelector("ul").replaceChildren(...items);
    section.hidden = !items.length;
  }
}

let viewing = null;

function tuneIn(titles) {
  viewing?.close();
  const title = titles.find(({ hls }) => `#${hls}` === location.hash);
  $("#watching").hidden = !title;
  $("#notice").textContent = "";
  const missing = location.hash && !title ? "The video of that link is not here." : "";
  $("#empty").textContent = titles.length ? missing : "There is nothing to watch yet.";
  for (const link of document.querySelectorAll("nav a")) link.setAttribute("aria-current", link.hash === location.hash);
  viewing = title && new Viewing(title);
  if (!title) return;
  document.title = $("#name").textContent = title.name;
  showAddresses(title);
  scrollTo(0, 0);
}

// Phones play HLS by themselves, so only other browsers are made to fetch a player.
function loadPlayer() {
  if (matchMedia("(pointer: coarse)").matches && video.canPlayType("application/vnd.apple.mpegurl")) return;
  return new Promise((done) => document.head.append(make("script", { src: "hls.js", onload: done, onerror: done })));
}

try {
  const [titles] = await Promise.all([fetch("titles").then((response) => response.json()), loadPlayer()]);
  showTitles(titles);
  tuneIn(titles);
  addEventListener("hashchange", () => tuneIn(titles));
  $("nav").addEventListener("click", ({ target }) => target.hash === location.hash && viewing?.goOnAfterStop());
  addEventListener("pagehide", () => viewing?.close());
  addEventListener("pageshow", ({ persisted }) => persisted && tuneIn(titles));
} catch {
  $("#empty").textContent = "The list of videos could not be fetched. Try again in a moment.";
}
