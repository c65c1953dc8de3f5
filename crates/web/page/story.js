// Works out, once, what the sections of the page need to know of the join that is shown.

const WAYS = ["inbound", "outbound"];
const NO_CHRONICLE = { columns: [], workers: [], incidents: { kept: [], dropped: 0 }, traffic: {} };

function readStory({ now, workers: roster, story }) {
  const { gist } = story, chronicle = story.chronicle ?? NO_CHRONICLE;
  const start = gist.started_at ?? now, end = gist.ended_at ?? now;
  const isRunning = ["waiting", "running", "stalled"].includes(gist.state);
  const members = new Map(roster.map((member) => [member.id, member]));
  const address = (id) => chronicle.workers[id]?.troubled_as ?? members.get(id)?.address ?? `retired worker ${id}`;
  const rack = (id) => (members.get(id)?.address === address(id) ? members.get(id).site.rack : null);
  const workers = chronicle.workers
    .map((worker, id) => ({ ...worker, address: address(id), rack: rack(id) }))
    .filter((worker) => worker.inbound.condition !== "unseen");
  const columns = chronicle.columns.map((column, index) => ({
    ...column,
    from: start + index * chronicle.column_millis,
    to: Math.min(start + (index + 1) * chronicle.column_millis, end),
    done: column.done_per_million / 1e6,
    bytesPerSecond: (SECOND * column.bytes) / column.seen_millis,
  }));
  const isBrief = (gist.expected_at ?? end) - start < 20 * MINUTE;
  return {
    ...story, chronicle, start, end, isRunning, address, workers, columns,
    seen: columns.filter((column) => column.seen_millis > 0),
    typical: chronicle.typical_bytes_per_second,
    moves: sum(columns.map((column) => column.moves)),
    // A time near the join, to the precision that the join's length deserves.
    time: (at) => (Math.abs(at - start) > DAY ? `${day(at)} ` : "") + clock(at, isBrief),
  };
}

// The answer to "will it finish in time?", with its tone.
function standing({ state, deadline, is_late, expected_at, ended_at }, now) {
  const isAfterDeadline = (at) => deadline != null && at > deadline;
  if (state === "failed") return ["Failed", "bad"];
  if (state === "cancelled") return ["Cancelled", "quiet"];
  if (state === "committed") return isAfterDeadline(ended_at) ? ["Committed late", "slow"] : ["Committed", "good"];
  if (state === "stalled") return ["Stalled", "bad"];
  if (isAfterDeadline(now)) return ["Late", "bad"];
  if (state === "waiting") return ["Waiting", "quiet"];
  if (deadline == null || expected_at == null) return ["Running", "fine"];
  if (!isAfterDeadline(expected_at)) return ["On time", "good"];
  return is_late ? ["Running late", "bad"] : ["At risk", "slow"];
}

// Once the join has ended, a link is shown as it mostly was.
function shownAs(worker, way, { isRunning, start, end }) {
  const link = worker[way], isMostlySlow = link.slow_millis > (end - start) / 2;
  const condition = isRunning || link.condition === "absent" ? link.condition : isMostlySlow ? "slow" : "fine";
  return { condition, bytesPerSecond: condition === "slow" ? link.slow_bytes_per_second : link.bytes_per_second };
}
