// The top of the page: will the join finish in time, and if not, why?

const WARNINGS_SHOWN = 3;

function drawVerdict(story, overview) {
  const { gist } = story, [headline, tone] = standing(gist, overview.now);
  document.title = `${headline}${story.isRunning ? ` ${done(gist)}` : ""} · ${gist.name}`;
  const reason = ([tone, text]) => html("li", {}, key(tone), html("span", {}, text));
  const fact = ([name, value]) => html("div", {}, html("dt", {}, name), html("dd", {}, value));
  const what = `${gist.tables.left} ${gist.how} join ${gist.tables.right} into ${gist.into}`;
  const why = reasons(story, overview);
  put("verdict",
    html("div", {},
      html("p", {}, html("b", {}, gist.name)),
      html("small", {}, `${what} · ${gist.placement} placement`),
      html(`h1.toned.${tone}`, {}, headline),
      html("p", { id: "outlook" }, outlook(story, overview.now))),
    html("div", {},
      why.length > 0 && html("h3", {}, story.isRunning ? "What sets the pace" : "What set the pace"),
      html("ul", { id: "why" }, why.map(reason))),
    html("dl", {}, facts(story, overview.now).map(fact)));
}

const be = (subjects, isNow) => (isNow ? ["is", "are"] : ["was", "were"])[Number(subjects !== 1)];
const done = (gist) => `${Math.floor(100 * gist.fraction)}%`;

function outlook({ gist, time, isRunning, phase }, now) {
  const { state, deadline, expected_at, ended_at } = gist;
  const against = (at) => deadline == null ? "" :
    `, ${span(Math.abs(deadline - at))} ${at > deadline ? "after" : "before"} its deadline of ${time(deadline)}`;
  const due = deadline == null ? "" : ` Its deadline ${now > deadline ? "was" : "is"} ${time(deadline)}.`;
  if (!isRunning && ended_at == null) return "Its history is no longer kept.";
  if (state === "committed") return `On ${day(ended_at)} at ${time(ended_at)}${against(ended_at)}.`;
  if (!isRunning) return `On ${day(ended_at)} at ${time(ended_at)}. Nothing was published.`;
  if (state === "waiting") return `It starts when an earlier join ends.${due}`;
  if (state === "stalled") return `It is getting no further.${due}`;
  if (expected_at == null) return `It is too early to tell when it will end.${due}`;
  const caveat = phase === "scanning" ? " Until the scan ends, that errs on the late side." : "";
  return `Expected at ${time(expected_at)}${against(expected_at)}.${caveat}`;
}

// Pairs of a tone and a sentence, the gravest first.
function reasons(story, { joins, now }) {
  const { gist, isRunning, chronicle: { traffic } } = story;
  const rivals = joins.filter((join) => join.state === "running" && join.name !== gist.name);
  const wasted = traffic.resent_bytes / (traffic.shuffled_bytes + traffic.copied_bytes);
  const hot = story.chronicle.incidents.kept.findLast((incident) => incident.kind === "hot_keys");
  return [
    ...story.obstacles.map((obstacle) => ["bad", sentence(obstacle)]),
    lostWorkers(story),
    ...WAYS.map((way) => slowLinks(story, way)),
    ...warnings(story).map((text) => ["slow", text]),
    isRunning && rivals.length > 0 && ["slow", `The links also carry ${someOf(rivals.map((it) => it.name))}.`],
    wasted > 0.05 && ["slow", `${percent(wasted)} of the traffic was thrown away and sent again.`],
    hot && ["hot", `Hot keys: ${hot.detail}. That work is cut across workers.`],
    linkUse(story, gist.deadline != null && Math.max(gist.expected_at, gist.ended_at ?? now) > gist.deadline),
  ].filter(Boolean);
}

// A text that does not begin with a word begins with an address or a path, which keeps its case.
const beginsWithWord = (text) => /^[a-z]+ /.test(text);
const sentence = (text) => `${beginsWithWord(text) ? text[0].toUpperCase() : text[0]}${text.slice(1)}.`;

// Those about the whole join come before those about one worker, of which there may be many.
function warnings(story) {
  const all = story.warnings.filter((text) => !text.endsWith("its deadline"));
  all.sort((a, b) => beginsWithWord(b) - beginsWithWord(a));
  const shown = view.allWarnings ? all : all.slice(0, WARNINGS_SHOWN);
  return present([shown.map(sentence), shown.length < all.length && more("allWarnings", count(all.length, "warning"))]);
}

function lostWorkers({ workers, isRunning }) {
  const lost = workers.filter((it) => (isRunning ? it.inbound.condition === "absent" : it.absent_millis > 0));
  const names = someOf(lost.map((worker) => worker.address));
  return lost.length > 0 && ["bad", `${count(lost.length, "worker")} of ${number(workers.length)} ${be(lost.length, isRunning)} lost: ${names}.`];
}

function slowLinks({ workers, typical, isRunning, gist, start, end }, way) {
  const matters = (link) => (isRunning ? link.condition === "slow" : link.slow_millis > (end - start) / 5);
  const slow = workers.filter((worker) => matters(worker[way]));
  if (slow.length === 0) return null;
  slow.sort((a, b) => a[way].slow_bytes_per_second - b[way].slow_bytes_per_second);
  const speed = `${rate(slow[0][way].slow_bytes_per_second)} of the usual ${rate(typical)}`;
  const who = slow.length === 1
    ? `${slow[0].address} ${be(1, isRunning)} slow ${way}, at ${speed}. Its`
    : `${number(slow.length)} links ${be(2, isRunning)} slow ${way}${inOneRack(slow)}. The worst, ${slow[0].address}, ${be(1, isRunning)} at ${speed}. Their`;
  const bytes = (workers) => sum(workers.map((worker) => worker[way].bytes));
  const share = percent(bytes(slow) / (bytes(workers) || 1), 1), even = percent(slow.length / workers.length, 1);
  const cure = gist.placement === "lazy" ? "" : " Only lazy placement moves work off a slow link.";
  return ["slow", `${who} share is ${share}, where ${even} is even.${cure}`];
}

// Many slow links in one rack point to its switch.
function inOneRack(workers) {
  const counts = new Map();
  for (const { rack } of workers) if (rack != null) counts.set(rack, (counts.get(rack) ?? 0) + 1);
  const [rack, most] = [...counts].sort((a, b) => b[1] - a[1])[0] ?? [];
  return most >= Math.max(3, workers.length / 4) ? `, ${most === workers.length ? "all" : most} of them in ${rack}` : "";
}

// Full links mean that only more of them would help. Idle ones mean that the cause is elsewhere.
function linkUse(story, isLate) {
  const { workers, typical, isRunning, seen } = story;
  const healthy = (way) => workers.filter((worker) => shownAs(worker, way, story).condition === "fine").length;
  const part = throughput(story) / (typical * Math.min(...WAYS.map(healthy)));
  if (!Number.isFinite(part) || typical == null || seen.length < 3) return null;
  const load = `The healthy links ${be(2, isRunning)} ${percent(Math.min(part, 1))} full.`;
  if (part > 0.7) return ["fine", load + (isLate ? " To go faster takes more links, or fewer bytes." : "")];
  const { tables, into } = story.gist;
  if ([tables.left, tables.right, into].some((name) => name.startsWith("s3://"))) {
    return ["quiet", `${load} That leaves out their traffic with S3.`];
  }
  return ["quiet", load + (isLate ? " They are not the limit: look to slow links, disks or processors." : "")];
}

// Of late while the join runs, and over all of it afterwards.
function throughput({ seen, isRunning }) {
  const columns = isRunning ? seen.slice(-4) : seen;
  return (SECOND * sum(columns.map((it) => it.bytes))) / sum(columns.map((it) => it.seen_millis)) || 0;
}

function facts(story, now) {
  const { gist, isRunning, chronicle: { traffic } } = story;
  const left = gist.expected_at == null ? "–" : span(gist.expected_at - now);
  const rows = gist.rows < 1e9 ? number(gist.rows) : `${(gist.rows / 1e9).toFixed(1)} billion`;
  return [
    gist.state === "committed" ? ["Rows", rows] : [story.phase ? `Done · ${story.phase}` : "Done", done(gist)],
    [isRunning ? "Elapsed" : "Took", span(story.end - story.start)],
    isRunning ? ["Time left", left] : ["Result", gist.state === "committed" ? size(gist.bytes) : "–"],
    ["Throughput", rate(throughput(story))],
    ["Received", size((traffic.shuffled_bytes ?? 0) + (traffic.copied_bytes ?? 0))],
    ["Sent again", size(traffic.resent_bytes ?? 0)],
    ["Moves", number(story.moves)],
  ];
}
