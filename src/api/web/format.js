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

const UNITS = [["d", 86_400], ["h", 3_600], ["min", 60], ["s", 1]];

export function duration(seconds) {
  if (seconds < 1) return `${whole(1000 * seconds)} ms`;
  if (seconds < 60) return `${Number(seconds.toFixed(1))} s`;
  const at = UNITS.findIndex(([, length]) => seconds >= length);
  const [[unit, length], [smallUnit, smallLength]] = UNITS.slice(at);
  const rest = Math.floor((seconds % length) / smallLength);
  return `${Math.floor(seconds / length)} ${unit}${rest > 0 ? ` ${rest} ${smallUnit}` : ""}`;
}

export const dateAndTime = (time) => new Date(time).toISOString().slice(0, 19).replace("T", " ");
export const windowDate = (window, status) => dateAndTime(window * status.window_seconds * 1000);
// As a time, which the API takes to include any long window around it.
export const middleOf = (window, windowSeconds) => new Date((window + 0.5) * windowSeconds * 1000).toJSON();
// Reads the value of a datetime-local field as UTC.
export const windowAt = (text, status) =>
  Math.max(0, Math.floor(Date.parse(`${text}Z`) / (1000 * status.window_seconds)));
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
