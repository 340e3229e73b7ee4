// An unmodified Shaka Player, playing through the origin. Only its settings are ours.

import { $, html, show } from "../page/dom.js";
import { address, button, mbps, relayLink } from "../page/words.js";

const DELAY_S = 8; // behind the live edge: enough to ride out a cut, and little enough that a step shows soon
const OUTAGES = { 503: "Refused", 410: "Stopped" };
const PAUSES = {
  stalled: ["Stalled", "Its path is broken. It goes on by itself once that is mended."],
  preempted: ["Preempted", "The base layers do not all fit. It goes on by itself once there is room."],
};

const settings = (sessionId, failureCallback) => ({
  cmcd: { enabled: true, sessionId },
  manifest: { defaultPresentationDelay: DELAY_S, dash: { ignoreSuggestedPresentationDelay: true } },
  streaming: {
    rebufferingGoal: 3,
    bufferingGoal: DELAY_S - 2,
    updateIntervalSeconds: 0.1, // time spent idle is air that a paced viewer never gets back
    maxDisabledTime: 0, // Shaka throws if it has disabled every rendition under the suggested bitrate
    retryParameters: { maxAttempts: 4, baseDelay: 300, stallTimeout: 0 }, // the origin holds a download through an outage
    failureCallback,
  },
  // A paced delivery is steady, so a short memory of it is enough, and a cut is seen within a segment.
  abr: {
    droppedFrames: false,
    switchInterval: 0.3,
    minTimeToSwitch: 0,
    useNetworkInformation: false,
    defaultBandwidthEstimate: 500e3,
    advanced: { minBytes: 1000, minTotalBytes: 16000, fastHalfLife: 0.3, slowHalfLife: 1 },
  },
});

async function loadShaka() {
  if (window.shaka) return;
  await new Promise((onload, fail) => {
    const onerror = () => fail(new Error("the player could not be loaded"));
    document.head.append(Object.assign(document.createElement("script"), { src: "lab/shaka.js", onload, onerror }));
  });
  shaka.polyfill.installAll();
}

export class Player {
  #shaka = null;
  #closing = null;
  #timer = 0;
  #sid = null;
  #outage = null;
  #name = null;
  #video = $("video");

  /** `anyFaded` tells whether a link has been faded by hand. */
  constructor(mesh, source, anyFaded) {
    Object.assign(this, { mesh, source, anyFaded });
    this.to = this.source.to;
    for (const event of ["playing", "waiting", "resize"]) this.#video.addEventListener(event, () => this.show());
    addEventListener("pagehide", () => this.stop());
  }

  get stream() {
    return this.mesh.stream(this.source.home, this.#name);
  }

  get #url() {
    return `${this.source.url}/to/${encodeURIComponent(this.to)}/manifest.mpd`;
  }

  async play(to = this.to) {
    await loadShaka();
    this.stop();
    this.to = to;
    this.#sid = Math.random().toString(36).slice(2);
    const tooYoung_s = this.source.began_at + DELAY_S + 1 - this.mesh.t;
    this.#timer = setTimeout(() => this.#open(), 1000 * tooYoung_s);
    this.show();
  }

  stop() {
    if (this.#sid) navigator.sendBeacon(`${this.#url}?${new URLSearchParams({ CMCD: `sid="${this.#sid}"` })}`);
    this.#close();
    this.#sid = this.#outage = this.#name = null;
    this.show();
  }

  async #open() {
    const player = (this.#shaka = new shaka.Player());
    const fail = (error) => this.#shaka === player && this.#retry(outageOf(error));
    player.configure(settings(this.#sid, fail));
    player.addEventListener("buffering", () => this.show());
    player.addEventListener("downloadfailed", ({ error, httpResponseCode }) => httpResponseCode in OUTAGES && fail(error));
    player.addEventListener("error", ({ detail }) => detail.severity === shaka.util.Error.Severity.CRITICAL && fail(detail));
    player.getNetworkingEngine().registerResponseFilter((_, { headers }) => {
      if ("airfare-stream" in headers) [this.#name, this.#outage] = [headers["airfare-stream"], null];
    });
    try {
      await this.#closing;
      await player.attach(this.#video);
      await player.load(this.#url);
    } catch (error) {
      fail(error);
    }
  }

  #retry(outage) {
    this.#close();
    this.#outage = { ...outage, until: Date.now() + 1000 * outage.wait_s };
    this.#timer = setTimeout(() => this.#open(), 1000 * outage.wait_s);
    this.show();
  }

  #close() {
    clearTimeout(this.#timer);
    this.#closing = this.#shaka?.destroy() ?? this.#closing;
    this.#shaka = null;
  }

  show() {
    const shown = this.#shaka?.getVariantTracks().find(({ height }) => height === this.#video.videoHeight);
    show($("#rendition"), shown && `${shown.height}p · ${mbps(shown.bandwidth / 1000)}`);
    const isCurrent = $("#offline").hidden;
    show($("#curtain"), isCurrent ? this.#curtain() : html`<b>No video</b><p>The mesh has ended, or does not answer.</p>`);
    show($("#viewing"), isCurrent && this.#sid && this.#viewing());
  }

  #curtain() {
    if (this.source.missing) return html`<b>No video</b><p>${this.source.missing}</p>`;
    if (!this.#sid) return html`${button("play", "▶ Play the video", {}, "main")}<p>A real viewer at ${this.to}, sent from ${this.source.home}</p>`;
    if (this.#outage) {
      const wait_s = Math.ceil((this.#outage.until - Date.now()) / 1000);
      return html`<b>${this.#outage.title}</b><p>${this.#outage.message}</p><p>Trying again${wait_s > 0 ? ` in ${wait_s} s` : "…"}</p>`;
    }
    const pause = PAUSES[this.stream?.state];
    if (pause) return html`<b>${pause[0]}</b><p>${pause[1]}</p>`;
    if (!this.#name) return html`<p>Tuning in…</p>`;
    return (this.#video.paused || this.#shaka.isBuffering()) && html`<p>Buffering…</p>`;
  }

  #viewing() {
    const { stream } = this;
    return html`<p>At ${relayLink(this.to)}${stream && html`, ${stream.kbps > 0 ? html`granted <b>${mbps(stream.kbps)}</b>` : stream.state}.
      <a href="${address("stream", stream.home, stream.name)}">Why?</a>`}</p>
      <div class="row">${stream?.kbps > 0 && button("fadeVideo", "Fade its link by 60%")}
        ${this.anyFaded() && button("mendAll", "Mend")}${button("stopVideo", "Stop", {}, "last")}</div>`;
  }
}

function outageOf({ data = [], code }) {
  const [, status, body, headers] = data;
  if (!(status in OUTAGES)) return { title: "No video", message: `The player gave up, with its error ${code}.`, wait_s: 3 };
  return { title: OUTAGES[status], message: JSON.parse(body).message, wait_s: Number(headers["retry-after"]) };
}
