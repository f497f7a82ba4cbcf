// The switches, and what their program uses of each stage.

import { get } from "./api.js";
import { byId, html, render } from "./dom.js";
import { percent, short, whole } from "./format.js";
import { badge, bar, table, tile, toneOfUse } from "./widgets.js";

const RESOURCES = {
  units: "Stateful units",
  register_bits: "Register bits",
  tables: "Tables",
  ternary_entries: "Ternary entries",
  exact_entries: "Exact entries",
};

export function switchTile({ switches: { count, missing, drained }, health, queries }) {
  if (health.results_stopped) {
    return tile("Switches in service", "Unknown", "results have stopped", "alarm");
  }
  // Only results tell which switches are missing.
  if (queries.running === 0) return tile("Switches in service", "Unknown", "no query is running");
  const reporting = count - new Set([...missing, ...drained]).size;
  return tile("Switches in service", `${whole(reporting)} of ${whole(count)}`,
    `${whole(missing.length)} missing, ${whole(drained.length)} drained`,
    missing.length > 0 ? "alarm" : "");
}

const useTile = (title, { used, limit }) =>
  tile(title, percent(used, limit), `${short(used)} of ${short(limit)}`, toneOfUse(used, limit));

function stageTable({ stages, stage_limits: limits }) {
  const useColumn = ([name, title]) => ({
    title,
    cell: (stage) => [
      html("small", {}, `${short(stage[name])} of ${short(limits[name])}`),
      bar(stage[name], limits[name]),
    ],
  });
  const number = { title: "Stage", cell: (stage) => stages.indexOf(stage) };
  return table([number, ...Object.entries(RESOURCES).map(useColumn)], stages);
}

function switchBadge({ name, missing, drained }, isKnown) {
  if (drained) return badge("plain", `${name} drained`);
  if (!isKnown) return badge("plain", name);
  return missing ? badge("alarm", `${name} missing`) : badge("exact", name);
}

// Sites in trouble come first.
function siteTable(switches, isKnown) {
  const missing = ([, members]) => members.filter((member) => member.missing).length;
  const sites = [...Map.groupBy(switches, (member) => member.site)];
  const columns = [
    { title: "Site", cell: ([site]) => site },
    { title: "Switches", cell: ([, members]) => members.map((one) => switchBadge(one, isKnown)) },
  ];
  return table(columns, sites.sort((a, b) => missing(b) - missing(a)), { limit: Infinity });
}

export class SwitchesView {
  async load(status) {
    return { status, program: await get("switches") };
  }

  show({ status, program }) {
    const total = (name) => ({
      used: program.stages.reduce((sum, stage) => sum + stage[name], 0),
      limit: program.stages.length * program.stage_limits[name],
    });
    render(byId("switch-tiles"),
      switchTile(status),
      ["units", "register_bits"].map((name) => useTile(RESOURCES[name], total(name))),
      useTile("Metadata bits", program.metadata_bits),
      useTile("Parsed field bits", program.parsed_field_bits));
    render(byId("stages"), stageTable(program));
    const isKnown = status.queries.running > 0 && !status.health.results_stopped;
    render(byId("sites"), siteTable(program.switches, isKnown));
  }
}
