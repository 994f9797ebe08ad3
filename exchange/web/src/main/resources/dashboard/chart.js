// Draws time series as SVG.

/** @import {Sample} from "./rates.js" */
/** @typedef {Exclude<keyof Sample, "shardRequestRates">} SeriesKey */

export const MAX_WINDOW_MS = 300_000;

const WINDOW_STEP_MS = 60_000;
const MARGIN = { top: 8, bottom: 18, left: 44 };
const TIME_LABEL_COUNT = 4;

/**
 * The time axis grows with the samples, and the value axis with their maximum.
 *
 * @param {HTMLElement} container
 * @param {Sample[]} samples not empty
 * @param {SeriesKey[]} keys
 * @param {(value: number) => string} formatValue
 * @param {number} [limit] a value to mark, which fixes the value axis
 */
export function drawChart(container, samples, keys, formatValue, limit) {
  const right = container.clientWidth;
  const bottom = container.clientHeight - MARGIN.bottom;
  const endMs = samples[samples.length - 1].timeMs;
  const windowMs =
    WINDOW_STEP_MS * Math.max(1, Math.ceil((endMs - samples[0].timeMs) / WINDOW_STEP_MS));
  const maxValue =
    limit ??
    roundAxisLimit(Math.max(...samples.flatMap((sample) => keys.map((key) => sample[key] ?? 0))));
  const getX = (/** @type {number} */ timeMs) =>
    right - ((endMs - timeMs) / windowMs) * (right - MARGIN.left);
  const getY = (/** @type {number} */ value) =>
    Math.max(0, bottom - (value / maxValue) * (bottom - MARGIN.top));

  const svg = createShape("svg", { "aria-hidden": "true" });
  for (const value of [0, maxValue / 2, maxValue]) {
    const y = getY(value);
    svg.append(
      createShape("line", {
        x1: MARGIN.left,
        x2: right,
        y1: y,
        y2: y,
        class: value === limit ? "limit" : "",
      }),
      createShape(
        "text",
        { x: MARGIN.left - 6, y: y + 4, "text-anchor": "end" },
        formatValue(value),
      ),
    );
  }
  for (let index = 0; index < TIME_LABEL_COUNT; index++) {
    const ageMs = (windowMs * index) / (TIME_LABEL_COUNT - 1);
    const position = {
      x: getX(endMs - ageMs),
      y: bottom + 16,
      "text-anchor": index === 0 ? "end" : "middle",
    };
    svg.append(createShape("text", position, index === 0 ? "now" : `−${ageMs / 1000} s`));
  }
  for (const [index, key] of [...keys.entries()].reverse()) {
    for (const run of splitAtGaps(samples, key)) {
      const points = run.map((sample) => `${getX(sample.timeMs)},${getY(sample[key] ?? 0)}`);
      const baseline = [run[run.length - 1], run[0]].map(
        (sample) => `${getX(sample.timeMs)},${bottom}`,
      );
      svg.append(
        createShape("polygon", {
          class: `series-${index}`,
          points: [...points, ...baseline].join(" "),
        }),
        // The repeated point makes a run of one sample visible.
        createShape("polyline", {
          class: `series-${index}`,
          points: [points[0], ...points].join(" "),
        }),
      );
    }
  }
  container.replaceChildren(svg);
}

/**
 * @param {Sample[]} samples
 * @param {SeriesKey} key
 * @returns {Sample[][]} the runs of samples that have a value
 */
function splitAtGaps(samples, key) {
  /** @type {Sample[][]} */
  const runs = [[]];
  for (const sample of samples) {
    if (sample[key] === null) {
      runs.push([]);
    } else {
      runs[runs.length - 1].push(sample);
    }
  }
  return runs.filter((run) => run.length > 0);
}

/**
 * @param {number} value
 * @returns {number} a round number that is at least `value` and 10, and whose half is round too
 */
function roundAxisLimit(value) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(10, value)));
  return magnitude * ([1, 2, 3, 4, 6, 8].find((factor) => factor * magnitude >= value) ?? 10);
}

/**
 * @param {string} tagName
 * @param {Record<string, string | number>} attributes
 * @param {string} text
 * @returns {SVGElement}
 */
function createShape(tagName, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  for (const [name, value] of Object.entries(attributes)) {
    shape.setAttribute(name, String(value));
  }
  shape.textContent = text;
  return shape;
}
