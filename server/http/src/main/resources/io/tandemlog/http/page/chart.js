// A line chart of the traffic history. The pointer or the arrow keys select the time of the legend's values.

import { createElement, formatTime, setText } from "./dom.js";

export const HISTORY_SECONDS = 600;

const MIN_SPAN_MS = 60_000;
const SIZE = 1000;

function createSvgElement(tag, attributes) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  return element;
}

function createContainer(className, children) {
  const container = createElement("div", "", className);
  container.append(...children);
  return container;
}

/** Returns a limit of at least `value`, whose half is also a round number. */
function roundUpLimit(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 2, 3, 4, 6, 8, 10].find((factor) => factor * magnitude >= value);
}

export class Chart {
  #points = [];
  #intervalMs = 0;
  #selectedTimeMs = null;

  /** Each of `series` has the `field` of a point, and a function `formatLabel` of its value. */
  constructor(panel, series, formatAxisValue, minLimit) {
    Object.assign(this, { series, formatAxisValue, minLimit });
    const createSpans = (length) => Array.from({ length }, () => createElement("span"));
    this.labels = series.map((_, index) => createElement("span", "", `series-${index}`));
    this.timeLabel = createElement("span", "", "muted");
    this.valueLabels = createSpans(3);
    this.timeLabels = createSpans(3);
    this.paths = series.map((_, index) => createSvgElement("path", { class: `series-${index}` }));
    this.marker = createSvgElement("path", { class: "marker" });
    this.incompleteArea = createSvgElement("path", { class: "incomplete" });
    const title = panel.querySelector("h2").textContent;
    const svg = createSvgElement("svg", {
      viewBox: `0 0 ${SIZE} ${SIZE}`, preserveAspectRatio: "none", tabindex: 0, role: "img",
      "aria-label": `${title}. The left and right arrow keys select a time.`,
    });
    const gridPath = [0, SIZE / 2, SIZE].map((y) => `M0 ${y}H${SIZE}`).join("");
    svg.append(this.incompleteArea, createSvgElement("path", { class: "grid", d: gridPath }), this.marker,
      ...this.paths.toReversed());
    panel.append(
      createContainer("legend", [...this.labels, this.timeLabel]),
      createContainer("chart", [
        createContainer("axis values", this.valueLabels), svg, createContainer("axis times", this.timeLabels)]));

    svg.onpointermove = (event) => {
      const { left, width } = svg.getBoundingClientRect();
      const { startMs, spanMs } = this.#getTimeRange();
      this.#selectTime(startMs + spanMs * (event.clientX - left) / width);
    };
    svg.onpointerleave = svg.onblur = () => this.#selectTime(null);
    svg.onkeydown = (event) => {
      const step = { ArrowLeft: -1, ArrowRight: 1 }[event.key];
      if (step && this.#points.length > 0) {
        event.preventDefault();
        const index = this.#findSelectedIndex() + step * (event.shiftKey ? 10 : 1);
        this.#selectTime(this.#points[Math.max(0, Math.min(index, this.#points.length - 1))].time_ms);
      }
    };
  }

  /** `points` ascend by `time_ms`. A missing interval or a null value interrupts a line. */
  showPoints(points, intervalMs) {
    this.#points = points;
    this.#intervalMs = intervalMs;
    const values = points.flatMap((point) => this.series.map(({ field }) => point[field]));
    const limit = roundUpLimit(Math.max(this.minLimit, ...values));
    this.series.forEach(({ field }, index) => this.paths[index].setAttribute("d", this.#formatPath(field, limit)));
    const { startMs, spanMs } = this.#getTimeRange();
    this.incompleteArea.setAttribute("d", points.filter((point) => !point.complete).map((point) =>
      `M${this.#computeX(point)} 0V${SIZE}H${Math.max(0, this.#computeX(point) - SIZE * intervalMs / spanMs)}V0Z`).join(""));
    [0, 0.5, 1].forEach((fraction, index) => {
      setText(this.valueLabels[index], this.formatAxisValue(limit * (1 - fraction)));
      setText(this.timeLabels[index], points.length > 0 ? formatTime(startMs + spanMs * fraction) : "");
    });
    this.#selectTime(this.#selectedTimeMs);
  }

  #getTimeRange() {
    const endMs = this.#points.at(-1)?.time_ms ?? 0;
    const spanMs = Math.max(MIN_SPAN_MS, endMs - (this.#points[0]?.time_ms ?? 0));
    return { startMs: endMs - spanMs, spanMs };
  }

  #computeX(point) {
    const { startMs, spanMs } = this.#getTimeRange();
    return (SIZE * (point.time_ms - startMs) / spanMs).toFixed(1);
  }

  #formatPath(field, limit) {
    return this.#points.filter((point) => point[field] !== null).map((point, index, points) => {
      const position = `${this.#computeX(point)} ${(SIZE * (1 - point[field] / limit)).toFixed(1)}`;
      return point.time_ms - points[index - 1]?.time_ms === this.#intervalMs ? `L${position}` : `M${position}h0`;
    }).join("");
  }

  #findSelectedIndex() {
    const endMs = (this.#selectedTimeMs ?? Infinity) + this.#intervalMs / 2;
    return Math.max(0, this.#points.findLastIndex((point) => point.time_ms <= endMs));
  }

  #selectTime(timeMs) {
    this.#selectedTimeMs = timeMs;
    const point = this.#points[this.#findSelectedIndex()];
    this.series.forEach(({ field, formatLabel }, index) =>
      setText(this.labels[index], point ? `● ${formatLabel(point[field])}` : ""));
    const areaNote = this.#points.some(({ complete }) => !complete) ? "; shaded times lack a node's traffic" : "";
    setText(this.timeLabel, point ? `at ${formatTime(point.time_ms)}${areaNote}` : "no measurement yet");
    this.marker.setAttribute("d", point && timeMs !== null ? `M${this.#computeX(point)} 0V${SIZE}` : "");
  }
}
