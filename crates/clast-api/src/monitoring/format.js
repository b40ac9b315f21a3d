// Numbers and times as text.

export const formatCount = new Intl.NumberFormat("en").format;
export const formatNumber = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 }).format;
export const formatTime = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium", timeZone: "UTC" }).format;
export const formatDate = (text) => text && `${text.slice(0, 16).replace("T", " ")} UTC`;
export const formatByteRate = (rate) => `${formatBytes(rate)}/s`;

export function formatBytes(count) {
  const exponent = Math.floor(Math.log2(Math.max(count, 1)) / 10);
  const unit = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"][exponent];
  return `${formatNumber(count / 1024 ** exponent)} ${unit}`;
}

export function formatDuration(seconds) {
  const units = [[86400, "d"], [3600, "h"], [60, "min"], [1, "s"]];
  const [scale, unit] = units.find(([scale]) => seconds >= scale) ?? [0.001, "ms"];
  return `${formatCount(Number((seconds / scale).toPrecision(2)))} ${unit}`;
}

export const formatPercent = new Intl.NumberFormat("en", { style: "percent" }).format;
export const formatUsage = (usedBytes, totalBytes) => `${formatBytes(usedBytes)} of ${formatBytes(totalBytes)} used`;

/** Joins the `facts` that are not empty, false or null. */
export const joinFacts = (...facts) => facts.filter(Boolean).join(" · ");
