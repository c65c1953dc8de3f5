// Every worker's link, each way: a table with the troubled first, and for a large cluster, a map.

const SMALL_CLUSTER = 24, ROWS_UNDER_MAP = 12;
const ORDERS = {
  trouble: (it) => -(it.absent_millis > 0) * 1e15 - it.inbound.slow_millis - it.outbound.slow_millis,
  "inbound rate": (it) => it.inbound.bytes_per_second,
  "inbound share": (it) => it.inbound.bytes,
  "outbound rate": (it) => it.outbound.bytes_per_second,
  "outbound share": (it) => it.outbound.bytes,
};

function drawLinks(story) {
  const { workers } = story, wanted = $("filter").value.trim().toLowerCase();
  const isLarge = workers.length > SMALL_CLUSTER;
  const ways = WAYS.map((name) => {
    const bytes = workers.map((worker) => worker[name].bytes), total = sum(bytes) || 1;
    const decimals = workers.length > 100 ? 3 : 1;
    return { name, total, most: Math.max(...bytes, 1), share: (link) => percent(link.bytes / total, decimals) };
  });
  const by = ORDERS[view.order], sign = view.isReversed ? -1 : 1;
  const matches = workers
    .filter((worker) => `${worker.address} ${worker.rack ?? ""}`.toLowerCase().includes(wanted))
    .sort((a, b) => sign * (by(a) - by(b)) || a.address.localeCompare(b.address, "en", { numeric: true }));
  const shown = view.allWorkers || !isLarge ? matches : matches.slice(0, ROWS_UNDER_MAP);
  const row = (worker) => html("tr", {},
    html("td", {}, worker.address, worker.rack && html("small", {}, ` ${worker.rack}`)),
    ways.map((way) => linkCells(worker, way, story)));
  const headings = WAYS.map((way) => [
    html("th.apart", {}, `${way === "inbound" ? "Inbound" : "Outbound"}, over time`),
    sorter("th.number", `${way} rate`, "Rate"), sorter("th.number", `${way} share`, "Share"), html("th", {}),
  ]);
  put("maps", isLarge && ways.map((way) => map(way, story)));
  put("workers",
    html("table", {}, html("thead", {}, html("tr", {}, sorter("th", "trouble", "Worker"), headings)), html("tbody", {}, shown.map(row))),
    shown.length < matches.length && more("allWorkers", count(matches.length, "worker")));
}

function sorter(spec, order, title) {
  const isCurrent = view.order === order;
  const onclick = () => change({ order, isReversed: isCurrent && !view.isReversed });
  const direction = view.isReversed ? "descending" : "ascending";
  return html(spec, { "aria-sort": isCurrent ? direction : null }, html("button", { onclick }, title));
}

function linkCells(worker, way, story) {
  const link = worker[way.name], { condition, bytesPerSecond } = shownAs(worker, way.name, story);
  const tip = () => describeLink(worker, way, story);
  return [
    html("td.wide.apart", {}, link.strip.length > 0 ? strip(link, story) : html("small", {}, inWords(worker, link))),
    html(`td.number.${condition}${condition === "fine" ? "" : ".toned"}`, { tip }, condition === "absent" ? "lost" : rate(bytesPerSecond)),
    html("td.number", { tip }, way.share(link)),
    html("td", { tip }, bar(condition, link.bytes / way.most, way.total / story.workers.length / way.most)),
  ];
}

// In a large cluster, only the most troubled workers have strips.
function inWords({ absent_millis }, { slow_millis }) {
  if (absent_millis > 0) return `lost for ${span(absent_millis)}`;
  return slow_millis > 0 ? `slow for ${span(slow_millis)}` : "never slow";
}

// How much it carried in each column of time: the more, the stronger the colour.
function strip(link, { columns, typical }) {
  const cell = ({ kib, condition }, index) => {
    const { from, seen_millis } = columns[index], carried = (1024 * kib * SECOND) / seen_millis;
    const opacity = condition === "fine" ? 0.1 + 0.75 * Math.min(carried / typical || 0, 1) : { slow: 0.85, absent: 0.55 }[condition];
    const tip = () => `${clock(from, true)} · ${condition === "absent" ? "lost" : `carried ${rate(carried)}`}`;
    return condition !== "unseen" && svg(`rect.mark.${condition}`, { x: index, width: 1, height: 1, "fill-opacity": opacity, tip });
  };
  const viewBox = `0 0 ${columns.length} 1`;
  return svg("svg", { viewBox, preserveAspectRatio: "none", "shape-rendering": "crispEdges" }, link.strip.map(cell));
}

// A tile for each worker. Neighbours are together, so a bad rack shows as a streak.
function map(way, story) {
  const place = (worker) => `${worker.rack ?? ""} ${worker.address}`, { compare } = new Intl.Collator("en", { numeric: true });
  const workers = story.workers.toSorted((a, b) => compare(place(a), place(b)));
  const conditions = workers.map((worker) => shownAs(worker, way.name, story).condition);
  const tile = (worker, index) => html(`i.${conditions[index]}`, {
    style: { "--strength": percent(conditions[index] === "fine" ? 0.1 + (0.45 * worker[way.name].bytes) / way.most : 1) },
    tip: () => describeLink(worker, way, story),
    onclick: () => {
      $("filter").value = $("filter").value === worker.address ? "" : worker.address;
      change({});
    },
  });
  const tally = (condition) => number(conditions.filter((it) => it === condition).length);
  const title = `${way.name === "inbound" ? "Inbound" : "Outbound"}: ${tally("fine")} fine, ${tally("slow")} slow, ${tally("absent")} lost`;
  const style = { "--tile": `${workers.length > 400 ? 9 : 14}px` };
  return html("div", {}, html("h3", {}, title), html("div.map", { style }, workers.map(tile)));
}

function describeLink(worker, way, story) {
  const link = worker[way.name];
  return present([
    `${worker.address} ${way.name}`,
    `lately measured at ${rate(link.bytes_per_second)}; usual ${rate(story.typical)}`,
    `carried ${size(link.bytes)}, or ${way.share(link)}; even is ${way.share({ bytes: way.total / story.workers.length })}`,
    link.slow_millis > 0 && `slow for ${span(link.slow_millis)}, at ${rate(link.slow_bytes_per_second)}`,
    worker.absent_millis > 0 && `lost for ${span(worker.absent_millis)}`,
  ]).join("\n");
}
