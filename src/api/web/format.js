// Numbers, times and keys as text.

const WHOLE = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const SHORT = new Intl.NumberFormat("en", { notation: "compact", maximumFractionDigits: 1 });

export const isNumber = (value) => typeof value === "number" || typeof value === "bigint";
export const whole = (number) => WHOLE.format(number);
export const short = (number) => SHORT.format(number);
export const counted = (count, one, many = `${one}s`) =>
  `${whole(count)} ${count === 1 ? one : many}`;

// Rounds down, so that only a whole reads as 100%.
export const percent = (part, total) =>
  total ? `${Math.floor((1000 * part) / total) / 10}%` : "–";

export const duration = (seconds) =>
  seconds < 1 ? `${whole(1000 * seconds)} ms` : `${seconds.toFixed(1)} s`;

export const timeOfDay = (time) => new Date(time).toISOString().slice(11, 19);
export const windowStart = (window, status) => timeOfDay(window * status.window_seconds * 1000);

export const valueText = (value) => (isNumber(value) ? whole(value) : (value ?? "unknown"));

export const atLeastText = (value) => (isNumber(value) ? `≥ ${whole(value)}` : valueText(value));

export function boundsText([low, high]) {
  if (high === null) return low === null ? "unknown" : `${valueText(low)} or more`;
  return low === null ? `${valueText(high)} or less` : `${valueText(low)} to ${valueText(high)}`;
}

// Ports and the like take no separators.
export const keyText = (value) => (Array.isArray(value) ? value.join(" to ") : String(value));

export const pairsText = (object, text = valueText) =>
  Object.entries(object ?? {})
    .map(([name, value]) => `${name} ${text(value)}`)
    .join(", ");
