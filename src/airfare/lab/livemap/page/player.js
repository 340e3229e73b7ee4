// An unmodified dash.js, playing through the origin. Only its settings are ours.

import { $, html, show } from "./dom.js";
import { address, button, mbps, relayLink } from "./words.js";

const OUTAGES = { 503: "Refused", 409: "Preempted", 504: "Stalled", 410: "Stopped" };

const settings = (sid) => ({
  debug: { logLevel: 0 },
  streaming: {
    cmcd: { enabled: true, sid },
    cmsd: { enabled: true, abr: { applyMb: true, etpWeightRatio: 1 } },
    // A few seconds behind the live edge: enough to ride out a cut, and little enough that a step shows soon.
    delay: { liveDelay: 7, useSuggestedPresentationDelay: false },
    buffer: { fastSwitchEnabled: false, initialBufferLevel: 3 },
    lastBitrateCachingInfo: { enabled: false },
  },
});

export class Player {
  #dash = null;
  #timer = 0;
  #sid = null;
  #outage = null;
  #name = null;
  #video = $("video");

  constructor(valley) {
    this.valley = valley;
    this.source = valley.layout.video;
    this.to = this.source.to;
    for (const event of ["playing", "waiting"]) this.#video.addEventListener(event, () => this.show());
    addEventListener("pagehide", () => this.stop());
  }

  get stream() {
    return this.#dash ? this.valley.stream(this.source.home, this.#name) : undefined;
  }

  get #url() {
    return `${this.source.url}/to/${encodeURIComponent(this.to)}/manifest.mpd`;
  }

  async play(to = this.to) {
    const { MediaPlayer } = await import("../player.js");
    this.stop();
    this.to = to;
    this.#sid = Math.random().toString(36).slice(2);
    this.#attach(MediaPlayer);
    this.show();
  }

  stop() {
    if (this.#sid) navigator.sendBeacon(`${this.#url}?${new URLSearchParams({ CMCD: `sid="${this.#sid}"` })}`);
    this.#detach();
    this.#sid = this.#outage = this.#name = null;
    this.show();
  }

  #attach(MediaPlayer) {
    const dash = (this.#dash = MediaPlayer().create());
    const retry = (outage) => {
      if (this.#dash !== dash) return;
      this.#detach();
      this.#outage = { ...outage, until: Date.now() + 1000 * outage.wait_s };
      this.#timer = setTimeout(() => this.#attach(MediaPlayer), 1000 * outage.wait_s);
      this.show();
    };
    dash.updateSettings(settings(this.#sid));
    dash.addResponseInterceptor(async (response) => {
      const { status, headers, data } = response;
      this.#name = headers?.["airfare-stream"] ?? this.#name;
      if (headers?.["cmsd-dynamic"]) this.#outage = null;
      if (status in OUTAGES) {
        const { message } = JSON.parse(typeof data === "string" ? data : new TextDecoder().decode(data));
        setTimeout(retry, 0, { title: OUTAGES[status], message, wait_s: Number(headers["retry-after"]) });
      }
      return response;
    });
    dash.on("error", () => setTimeout(retry, 0, { title: "No video", message: "The origin does not answer.", wait_s: 3 }));
    dash.on("qualityChangeRendered", ({ mediaType, newRepresentation }) => mediaType === "video" && label(newRepresentation));
    dash.initialize(this.#video, this.#url, true);
  }

  #detach() {
    clearTimeout(this.#timer);
    this.#dash?.destroy();
    this.#dash = null;
    $("#rendition").hidden = true;
  }

  show() {
    show($("#curtain"), this.#curtain());
    show($("#viewing"), this.#sid && this.#viewing());
  }

  #curtain() {
    if (this.source.missing) return html`<b>No video</b><p>${this.source.missing}</p>`;
    if (!this.#sid) return html`${button("play", "▶ Play the video", {}, "main")}<p>A real viewer at ${this.to}, sent from ${this.source.home}</p>`;
    if (this.#outage) {
      const wait_s = Math.ceil((this.#outage.until - Date.now()) / 1000);
      return html`<b>${this.#outage.title}</b><p>${this.#outage.message}</p><p>Trying again${wait_s > 0 ? ` in ${wait_s} s` : "…"}</p>`;
    }
    if (!this.#name) return html`<p>Asking the mesh for air…</p>`;
    return (this.#video.paused || this.#video.readyState < HTMLMediaElement.HAVE_FUTURE_DATA) && html`<p>Buffering…</p>`;
  }

  #viewing() {
    const { stream } = this;
    const faded = [...this.valley.links.values()].some(({ fade }) => fade < 1);
    return html`<p>At ${relayLink(this.to)}${stream?.kbps > 0 && html`, granted <b>${mbps(stream.kbps)}</b>.
      <a href="${address("stream", stream.home, stream.name)}">Why?</a>`}</p>
      <div class="row">${stream?.kbps > 0 && button("fadeVideo", "Fade its link by 60%")}
        ${faded && button("mendAll", "Mend")}${button("stopVideo", "Stop", {}, "last")}</div>`;
  }
}

function label({ height, bandwidth }) {
  Object.assign($("#rendition"), { hidden: false, textContent: `${height}p · ${mbps(bandwidth / 1000)}` });
}
