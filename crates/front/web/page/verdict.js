// The top of the page: will the join finish in time, and if not, why?

const WARNINGS_SHOWN = 3;

function drawVerdict(model, overview) {
  const { summary } = model, [headline, tone] = joinStatus(summary, overview.now);
  document.title = `${headline}${model.isRunning ? ` ${done(summary)}` : ""} · ${summary.name}`;
  const reason = ([tone, text]) => html("li", {}, key(tone), html("span", {}, text));
  const statistic = ([name, value]) => html("div", {}, html("dt", {}, name), html("dd", {}, value));
  const { left, right } = summary.tables;
  const what = `${model.statement == null ? `${left} ${summary.how} join ${right}` : "a statement"} into ${summary.into}`;
  const why = reasons(model, overview);
  put("verdict",
    html("div", {},
      html("p", {}, html("b", {}, summary.name)),
      html("small", {}, `${what} · ${summary.placement} placement`),
      html(`h1.toned.${tone}`, {}, headline),
      html("p", { id: "outlook" }, outlook(model, overview.now))),
    html("div", {},
      why.length > 0 && html("h3", {}, model.isRunning ? "What limits the speed" : "What limited the speed"),
      html("ul", { id: "why" }, why.map(reason))),
    html("dl", {}, statistics(model, overview.now).map(statistic)),
    model.statement != null && html("pre", {}, model.statement),
    model.stages.length > 0 && stagesTable(model.stages));
}

function stagesTable(stages) {
  const row = (stage) => html("tr", {},
    html("td", {}, stage.name),
    html("td", {}, (stage.bottleneck ?? "–").replace("_", " ")),
    [number(stage.rows), size(stage.bytes), span(stage.end_millis)].map((text) => html("td.number", {}, text)));
  const headings = [
    ["Earlier stage", "Pace set by"].map((title) => html("th", {}, title)),
    ["Rows", "Result", "Ended after"].map((title) => html("th.number", {}, title)),
  ];
  return html("table", {}, html("thead", {}, html("tr", {}, headings)), html("tbody", {}, stages.map(row)));
}

// The form of "to be" for this many subjects, in the present or the past.
const be = (subjects, isNow) => (isNow ? ["is", "are"] : ["was", "were"])[Number(subjects !== 1)];
const done = (summary) => `${Math.floor(100 * summary.fraction)}%`;

function outlook({ summary, time, isRunning, phase }, now) {
  const { state, deadline, expected_at, ended_at } = summary;
  const against = (at) => deadline == null ? "" :
    `, ${span(Math.abs(deadline - at))} ${at > deadline ? "after" : "before"} its deadline of ${time(deadline)}`;
  const due = deadline == null ? "" : ` Its deadline ${now > deadline ? "was" : "is"} ${time(deadline)}.`;
  if (!isRunning && ended_at == null) return "Its history is no longer kept.";
  if (state === "committed") return `On ${day(ended_at)} at ${time(ended_at)}${against(ended_at)}.`;
  if (!isRunning) return `On ${day(ended_at)} at ${time(ended_at)}. Nothing was published.`;
  if (state === "waiting") return `It starts when an earlier join ends.${due}`;
  if (state === "stalled") return `It is making no progress.${due}`;
  if (expected_at == null && ["merging", "committing", "publishing"].includes(phase)) return `Its rows are joined, and it is ${phase}.${due}`;
  if (expected_at == null) return `It is too early to tell when it will end.${due}`;
  const caveat = phase === "scanning" ? " Until the scan ends, that errs on the late side." : "";
  return `Expected at ${time(expected_at)}${against(expected_at)}.${caveat}`;
}

// The reasons for the join's speed, as pairs of a tone and a sentence, the most serious first.
function reasons(model, { joins, now }) {
  const { summary, isRunning, job_history: { traffic } } = model;
  const otherJoins = joins.filter((join) => join.state === "running" && join.name !== summary.name);
  const wasted = traffic.resent_bytes / (traffic.shuffled_bytes + traffic.copied_bytes);
  const hot = model.job_history.incidents.kept.findLast((incident) => incident.kind === "hot_keys");
  return [
    ...model.obstacles.map((obstacle) => ["bad", sentence(obstacle)]),
    lostWorkers(model),
    ...DIRECTIONS.map((direction) => slowLinks(model, direction)),
    ...warnings(model).map((text) => ["slow", text]),
    isRunning && otherJoins.length > 0 && ["slow", `The links also carry ${someOf(otherJoins.map((it) => it.name))}.`],
    wasted > 0.05 && ["slow", `${percent(wasted)} of the traffic was thrown away and sent again.`],
    hot && ["hot", `Hot keys: ${hot.detail}. That work is cut across workers.`],
    bottleneck(model) ?? linkUse(model, summary.deadline != null && Math.max(summary.expected_at, summary.ended_at ?? now) > summary.deadline),
  ].filter(Boolean);
}

// A message that begins with an address or a path must not be capitalized.
const beginsWithWord = (text) => /^[a-z]+ /.test(text);
const sentence = (text) => `${beginsWithWord(text) ? text[0].toUpperCase() : text[0]}${text.slice(1)}.`;

// Warnings about the whole join come before those about one worker, of which there may be many.
function warnings(model) {
  const all = model.warnings.filter((text) => !text.endsWith("its deadline"));
  all.sort((a, b) => beginsWithWord(b) - beginsWithWord(a));
  const shown = view.allWarnings ? all : all.slice(0, WARNINGS_SHOWN);
  return present([shown.map(sentence), shown.length < all.length && more("allWarnings", count(all.length, "warning"))]);
}

function lostWorkers({ workers, isRunning }) {
  const lost = workers.filter((it) => (isRunning ? it.inbound.condition === "absent" : it.absent_millis > 0));
  const names = someOf(lost.map((worker) => worker.address));
  return lost.length > 0 && ["bad", `${count(lost.length, "worker")} of ${number(workers.length)} ${be(lost.length, isRunning)} lost: ${names}.`];
}

function slowLinks({ workers, typical, isRunning, summary, start, end }, direction) {
  const matters = (link) => (isRunning ? link.condition === "slow" : link.slow_millis > (end - start) / 5);
  const slow = workers.filter((worker) => matters(worker[direction]));
  if (slow.length === 0) return null;
  slow.sort((a, b) => a[direction].slow_bytes_per_second - b[direction].slow_bytes_per_second);
  const speed = `${rate(slow[0][direction].slow_bytes_per_second)} of the usual ${rate(typical)}`;
  const who = slow.length === 1
    ? `${slow[0].address} ${be(1, isRunning)} slow ${direction}, at ${speed}. Its`
    : `${number(slow.length)} links ${be(2, isRunning)} slow ${direction}${inOneRack(slow)}. The worst, ${slow[0].address}, ${be(1, isRunning)} at ${speed}. Their`;
  const bytes = (workers) => sum(workers.map((worker) => worker[direction].bytes));
  const share = percent(bytes(slow) / (bytes(workers) || 1), 1), even = percent(slow.length / workers.length, 1);
  const advice = summary.placement === "lazy" ? "" : " Only lazy placement moves work off a slow link.";
  return ["slow", `${who} share is ${share}, where ${even} is even.${advice}`];
}

// Many slow links in one rack point to its switch.
function inOneRack(workers) {
  const counts = new Map();
  for (const { rack } of workers) if (rack != null) counts.set(rack, (counts.get(rack) ?? 0) + 1);
  const [rack, most] = [...counts].sort((a, b) => b[1] - a[1])[0] ?? [];
  return most >= Math.max(3, workers.length / 4) ? `, ${most === workers.length ? "all" : most} of them in ${rack}` : "";
}

const BOTTLENECKS = {
  rack_uplinks: ["racks' uplinks", "more capacity between racks, or --copies-across machines"],
  disks: ["workers' disks", "faster disks, or more --memory"],
  processors: ["workers' processors", "more cores, or more --threads"],
  store: ["requests to the store", "a higher request rate there, or more --memory"],
};

// Says what most workers waited for, unless that was their own links.
function bottleneck({ resources, isRunning }) {
  const [name, cure] = BOTTLENECKS[resources.bottleneck] ?? [];
  return name && ["slow", `The ${name} ${be(2, isRunning)} the limit. To go faster takes ${cure}.`];
}

// Says how full the healthy links are. If they are full, only more links would help. If they are
// idle, the bottleneck is elsewhere.
function linkUse(model, isLate) {
  const { workers, typical, isRunning, seen } = model;
  const healthy = (direction) => workers.filter((worker) => shownAs(worker, direction, model).condition === "fine").length;
  const part = throughput(model) / (typical * Math.min(...DIRECTIONS.map(healthy)));
  if (!Number.isFinite(part) || typical == null || seen.length < 3) return null;
  const load = `The healthy links ${be(2, isRunning)} ${percent(Math.min(part, 1))} full.`;
  if (part > 0.7) return ["fine", load + (isLate ? " To go faster takes more links, or fewer bytes." : "")];
  const { tables, into } = model.summary;
  if ([tables.left, tables.right, into].some((name) => name.startsWith("s3://"))) {
    return ["quiet", `${load} That leaves out their traffic with S3.`];
  }
  return ["quiet", load + (isLate ? " They are not the limit: look for a slow worker." : "")];
}

// The recent throughput while the join runs, and the average once it has ended.
function throughput({ seen, isRunning }) {
  const columns = isRunning ? seen.slice(-4) : seen;
  return (SECOND * sum(columns.map((it) => it.bytes))) / sum(columns.map((it) => it.seen_millis)) || 0;
}

function statistics(model, now) {
  const { summary, isRunning, job_history: { traffic } } = model;
  const left = summary.expected_at == null ? "–" : span(summary.expected_at - now);
  const rows = summary.rows < 1e9 ? number(summary.rows) : `${(summary.rows / 1e9).toFixed(1)} billion`;
  return [
    summary.state === "committed" ? ["Rows", rows] : [model.phase ? `Done · ${model.phase}` : "Done", done(summary)],
    [isRunning ? "Elapsed" : "Took", span(model.end - model.start)],
    isRunning ? ["Time left", left] : ["Result", summary.state === "committed" ? size(summary.bytes) : "–"],
    ["Throughput", rate(throughput(model))],
    ["Received", size((traffic.shuffled_bytes ?? 0) + (traffic.copied_bytes ?? 0))],
    ["Sent again", size(traffic.resent_bytes ?? 0)],
    ["Moves", number(model.moves)],
  ];
}
