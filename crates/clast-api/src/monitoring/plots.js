// The plots of recent rates.

import { createElement, setChildren } from "./dom.js";
import { formatByteRate, formatDuration, formatNumber, formatTime } from "./format.js";

const PLOT = { left: 66, right: 220, top: 6, bottom: 80 };

/** `series` maps each label to a field of the samples. A null value interrupts its line. */
function createPlot(samples, title, scope, formatValue, series) {
  const { left, right, top, bottom } = PLOT;
  const fields = Object.values(series);
  const maxValue = Math.max(0, ...samples.flatMap((sample) => fields.map((field) => sample[field]))) || 1;
  const [startTime, endTime] = [samples[0], samples.at(-1)].map((sample) => sample?.time_ms ?? Date.now());
  const getX = (time) => left + ((right - left) * (time - startTime)) / (endTime - startTime || 1);
  const getY = (value) => bottom - ((bottom - top) * value) / maxValue;
  const createLabel = (x, y, anchor, text) => createElement("text", { x, y, "text-anchor": anchor }, text);

  const svg = createElement("svg", { viewBox: `0 0 ${right} ${bottom + 20}`, role: "img", "aria-label": title });
  for (const value of [0, maxValue / 2, maxValue]) {
    svg.append(createElement("path", { d: `M${left} ${getY(value)}H${right}` }));
    svg.append(createLabel(left - 6, getY(value) + 4, "end", formatValue(value)));
  }
  svg.append(createLabel(left, bottom + 17, "start", formatTime(startTime)));
  svg.append(createLabel(right, bottom + 17, "end", formatTime(endTime)));

  const legend = createElement("small", { class: "legend" });
  Object.entries(series).forEach(([label, field], seriesIndex) => {
    const segments = samples.map((sample, index) => {
      if (sample[field] === null) return "";
      const command = index > 0 && samples[index - 1][field] !== null ? "L" : "M";
      return `${command}${getX(sample.time_ms)} ${getY(sample[field])}h0`;
    });
    const style = { class: `series-${seriesIndex}` };
    const latest = samples.at(-1)?.[field] ?? null;
    svg.append(createElement("path", { ...style, d: segments.join("") }));
    legend.append(createElement("span", style, `${label} ${latest === null ? "–" : formatValue(latest)}`), " ");
  });
  return createElement("section", {}, createElement("h2", {}, title, createElement("small", {}, scope)), svg, legend);
}

export function renderPlots(activity, traffic) {
  setChildren(
    "plots",
    createPlot(traffic, "Client traffic", "cluster", formatByteRate, {
      read: "read_byte_rate",
      written: "written_byte_rate",
    }),
    createPlot(traffic, "Reads per second", "cluster", formatNumber, { all: "read_rate", failed: "failed_read_rate" }),
    createPlot(activity, "Repair traffic", "cluster", formatByteRate, {
      all: "repair_byte_rate",
      "inter-site": "cross_site_repair_byte_rate",
      restored: "restored_byte_rate",
    }),
    createPlot(traffic, "Time to first byte", "cluster", formatDuration, {
      median: "latency_p50_seconds",
      p99: "latency_p99_seconds",
    }),
    createPlot(activity, "Read traffic", "this gateway", formatByteRate, {
      served: "read_byte_rate",
      "inter-site": "cross_site_read_byte_rate",
    }),
  );
}
