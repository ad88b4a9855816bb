// Charts of the node's load. The samples are running totals, so any two give a rate.

import { $, call, copyOf, duration, number, say, showList } from "./common.js";

// Receipts come in bursts, so a rate is taken over several samples.
const leastWindow = 4;
const maxPoints = 120;

const charts = [
  { title: "Observations", unit: " a second", total: (s) => s.observations },
  { title: "Reports saved", unit: " a second", total: (s) => s.reports_saved },
  { title: "Traffic, in and out", unit: " kB/s", total: (s) => (s.received_bytes + s.sent_bytes) / 1000 },
  { title: "Processor", unit: "% of a core", total: (s) => 100 * s.cpu_s },
];

const rate = (value) => number(value, value < 100 ? 1 : 0);

export async function refreshLoad() {
  if (document.body.classList.contains("alone")) return;
  const answer = await call("v1/load").catch(() => null);
  const samples = answer?.body.samples;
  if (!(samples?.length > 1)) {
    if (!$("charts").children.length) say($("load-note"), "There are no samples yet.");
    return;
  }
  // Every node begins stale, which is not worth a mark.
  const firstCurrent = samples.findIndex((s) => !s.stale);
  const lapsed = (s, i) => s.stale && i > firstCurrent;
  const [from, span] = [samples[0].uptime_s, samples.at(-1).uptime_s - samples[0].uptime_s];
  const x = (sample) => (100 * (sample.uptime_s - from) / span).toFixed(2);
  const shading = samples.map((s, i) => (i > 0 && lapsed(s, i) ? `M${x(samples[i - 1])},0H${x(s)}V100H${x(samples[i - 1])}Z` : "")).join("");

  say($("load-note"), `The last ${duration(span)}${shading ? ", shaded where the node was stale" : ""}`);
  showList($("charts"), charts, {
    key: (chart) => chart.title,
    make: () => copyOf("chart"),
    update(figure, chart) {
      draw(figure, chart, rates(samples, chart.total, x));
      figure.querySelector(".stale").setAttribute("d", shading);
      say(figure.querySelector(".since"), `${duration(span)} ago`);
    },
  });
}

function rates(samples, total, x) {
  const width = Math.max(leastWindow, Math.ceil(samples.length / maxPoints));
  return samples.map((_, i) => {
    const [first, last] = [samples[Math.max(0, i - width)], samples[Math.max(1, i)]];
    return { x: x(samples[i]), value: (total(last) - total(first)) / (last.uptime_s - first.uptime_s) };
  });
}

function draw(figure, { title, unit }, points) {
  const [now, peak] = [points.at(-1).value, Math.max(...points.map((p) => p.value))];
  const line = "M" + points.map((p) => `${p.x},${(100 - 90 * p.value / (peak || 1)).toFixed(1)}`).join("L");
  figure.querySelector(".line").setAttribute("d", line);
  figure.querySelector(".area").setAttribute("d", `${line}V100H0Z`);
  say(figure.querySelector("figcaption span"), title);
  say(figure.querySelector("b"), rate(now) + unit);
  say(figure.querySelector(".peak"), `peak ${rate(peak)}`);
  figure.ariaLabel = `${title}: ${rate(now)}${unit} now, and ${rate(peak)} at the peak`;
}
