// Addresses and prefixes as strings of bits, so that containment is `startsWith`.

const binary = (parts, radix, width) =>
  parts.map((part) => parseInt(part, radix).toString(2).padStart(width, "0")).join("");

const v4Bits = (address) => binary(address.split("."), 10, 8);

function v6Bits(address) {
  const groupBits = (group) => (group.includes(".") ? v4Bits(group) : binary([group], 16, 16));
  const [head, tail = ""] = address
    .split("::")
    .map((half) => half.split(":").filter(Boolean).map(groupBits).join(""));
  return head.padEnd(128 - tail.length, "0") + tail;
}

// The IP version comes first. Anything but an address or prefix gives null.
export function bitsOf(text) {
  const [, address, length = 128] = /^([\da-f]*[.:][\da-f.:]+)(?:\/(\d+))?$/.exec(text) ?? [];
  if (!address) return null;
  const bits = address.includes(":") ? `6${v6Bits(address)}` : `4${v4Bits(address)}`;
  return bits.slice(0, 1 + Number(length));
}

export const overlap = (a, b) => Boolean(a && b) && (a.startsWith(b) || b.startsWith(a));
