# Plain names

## The problem

Release 0.1 had a glossary of 40 words, many of them coined for things that Spark or Raft already has a name for, and the code had
well over a hundred more that no glossary listed. Its 20 crates lay in one row, with the test rigs among them.

## What was done

The words that cross crates were renamed by a script, one commit for each group. It split every identifier into words, so
that it could handle each style of capitals, comments and file names alike. Then every file was read, and the remaining names
and the comments were rewritten by hand.

The script made mistakes that the compiler could not see. It turned the verb in the error "claims to have" into "tasks", it changed
a field of a log line that the chaos run looks for, and it would have renamed a field of the stored manifest and the file `mark` in a
worker's folder. Printing every changed string of one word caught the last two. The others were found by reading and by the tests.

Names that are stored on disk or that scripts rely on were kept. `--patience` is still accepted.

## One name for one type

At c19fc0fc seven types were called `Stage`, seven `Part` and ten `Source`. In the control crates and the worker, a `Stage` is now only one
join of a refresh or a query, and a `Part` only a part of a file. Five of the `Stage`s were states of a small machine, and their fields are renamed too.

The model's `Part` was to become `FilePart`, until a search found its name in the golden shapes of the stored formats, and in 40 files that others were changing.
The refresh's `Part` is in those shapes too, so it keeps that name for serde. The private types of `rows`, `predicate`, `storage`, `client` and the SQL command keep theirs.

## The words of older entries

Entries that were written before this one keep their words and their paths. Crates now lie under `crates/common/`, `crates/control/`,
`crates/data/`, `crates/front/` and `testing/`.

| Then | Now |
|---|---|
| claim | task |
| unclaimed | unassigned |
| spare | speculative task |
| home | local hot partitions |
| loan, lender, borrower | temporary replica, replica source, replica holder |
| label, labels | partition column, partition values |
| window | pass |
| tally | row checksum |
| void | unmatched slot |
| survey | size estimate |
| mark | witnessed log position |
| chronicle, chronicler, annals | job history, history recorder, history store |
| seat, seating, reseat | member, membership, change membership |
| patience | stall timeout |
| errand, courier | storage request, hedged request |
| shelf, stash | page spill, spill buffer |
| strike, bench | failure, backoff |
| habits, latch | encoding cache, debounce |
| high water, headway | progress watermark, progress |
| night (in the rigs) | scenario |
| the crates placement, objects and chronicle | scheduler, storage and history |
| shape, Shape (rows) | resolved join, ResolvedJoin |
| ShapeError | AnalysisError |
| allowance (of a scan or a join) | ExecContext, and its memory budget |
| Intake (rows' struct) | JoinInput |
| overdraft | the lock for oversized rows (rows/oversized.rs) |
| FileFacts, facts | FileStats, stats |
| How | JoinType |
| Losses | DataLoss |
| Attendance | WitnessCounts |
| Leftovers | OrphanObjects |
| second_name | fallback_name |
| intake | input_checksums |
| CROWD_WORKERS_MIN | LARGE_CLUSTER_WORKERS_MIN |
| RecoveryState::Whole, InDoubt | RecoveryState::NotNeeded, Required |
| Forestalled | CommitConflict (the error's kind is still `forestalled`) |
| Brief, brief | JobDescriptor, descriptor |
| Holdings, JobHoldings | RetainedWork, RetainedJob |
| Greeting | HelloReply |
| Elsewhere, Stranger, Refusal::Unformed | NotLeader, WrongCluster, NotInitialized |
| Order::Pace | Order::LeaderHeartbeat |
| Stamps (pace_sent_at, pace_heard_at) | HeartbeatTimes (leader_sent_at, received_at) |
| forecast's Pace, pace | ClusterThroughput, throughput |
| Hungry | ReadyForTask |
| Dismiss | DrainComplete |
| Order::Withdraw | Order::RevokeReads |
| Question::Keep | Question::StoreManifest |
| Lacking | MissingCopies |
| Finding, Answer::Found | StorageResponse, Answer::Storage |
| Tidy, Tidied | DeleteOrphans, OrphansDeleted |
| Grant | CreditGrant |
| DataRequest::Sums, Excerpt | DataRequest::ChunkChecksums, ReadRange |
| Gist, Story | JoinSummary, JoinDetails |
| Situation (of a recovery) | RecoveryStatus |
| RecoveryStep::Look, Found | RecoveryStep::Status, FormQuorum |
| Stop, ending (cli) | CliError, outcome |
| Allowance (cli) | WorkerResources |
| Setback (client) | TransferError |
| Scatter (client) | CopyPlacement |
| Findings (of a recovery) | Inventory |
| Recycler | PageRecycler |
| story, gist (the page's JSON) | details, summary |
| gate (the page) | login form |
| era (of the quorum) | epoch |
| charter | EpochInfo |
| to found, founding, founder | to bootstrap, bootstrap, bootstrapper (`choose_bootstrapper`) |
| identity (of a coordinator) | node id |
| Node, Members (in the quorum) | Supervisor, PeerSet |
| outsider, outside, inside | pending node, pending, active |
| baggage, entrance, way in, ground | LoadedStore, StartParams, StartMode, BootstrapBasis |
| welcome (into an era) | invitation |
| offer, prospect | LogReport, BootstrapDecision |
| vouch, voucher, stand behind | back, worker report; verified |
| standing, Unformed | MemberState, Uninitialized |
| guidance, colleague | LeaderContact, ReachableMember |
| retire (of an identity) | leave the epoch |
| seekers, heir, hand over | searching workers, successor, transfer leadership |
| roll call | durability check |
| Machine::doubt | StateMachine::mark_incomplete |
| chores (a worker's thread pool) | file_ops |
| litter | deleter |
| Reading, condemn, doubt (of a stored file) | CheckedReader, report_damaged, mark_suspect |
| proven, proof, doomed | verified, confirmation, to_delete |
| Pulse, Vitals | Metrics, MetricsSnapshot |
| lobby, knock, door | SlotPool, AuthorityTag, Acceptor |
| Progress::doubt | Progress::unknown_outcome |
| sluggish seeds | seeds with slow processors, SLOW_CPU_SEEDS_FROM |
| Stage, Facts (simulator) | Environment, History |
| Incident, Cue, Moment | InjectedFault, Trigger, Milestone |
| Gear, Ailments | Hardware, Condition |
| chore (simulator) | activity, local work |
| Stage, Stock (chaos) | Harness, TestData |
| storm, strike (chaos) | a round's schedule of faults, PlannedFault |
| deck, plot, twist, outlook | rotation, Workload, CallOption, Severity |
| lookout, hunt | LogWatcher, a fault aimed by the log |
| stranger, mischief, Pester | attacker, Attack, HostileTraffic |
| Crawl; Scale::Crowd, Tight (chaos) | VerySlowLink; ManyWorkers, ShortScratch |
| --narrow-joins, --reseat-joins, --crowd-joins | --predicate-joins, --membership-joins, --many-workers-joins (the old ones still work) |
| predecessor, succession (testbed) | ReplacedCoordinator, replacement |
| custody, Custody | table maintenance, Maintenance (leader/tables/) |
| gathering | Arrivals: waiting for workers to reconnect to a new leader |
| succession | handover |
| vetting | preflight check |
| tidying, chore | OrphanCleanup, deletion |
| Active | Runner (leader/jobs/) |
| Watch, spell | StallTimer, period |
| Evidence (of a join), Figures | StallDetector, Metrics |
| tenure | Owner (of an address) |
| momentous | needs witnesses |
| apply_surely | must_apply |
| proof (in a retirement) | confirmation |
| keepers (of a trim) | retained holders |
| bury, buried | add a tombstone, tombstoned |
| Command::Kept, DropsKept, Doubt, Clear | ManifestStored, DropsRecorded, RequireRecovery, ClearSuspect |
| in doubt (of the catalog) | needs recovery |
| lane, line, Shell (coordinator) | DedicatedRuntime, SessionHandle, Driver |
| look (in planning) | round |
| Look, Sighting, Gauge (history) | Snapshot, WorkerSnapshot, LinkSnapshot |
| pace (history) | rate of progress (history/forecast.rs) |
| pace (leader) | heartbeat interval |
| sweep; held side, streamed side; stray | hash join of a partition (join/joiner.rs); build side, probe side; NO_MATCH |
| picker, supply | SplitReader, LeafSource |
| stretch (of a file), source (of a page), lease | RangeReader, PageSource, Reservation |
| lane | byte stream (of BYTE_STREAM_SPLIT) |
| seam | the end of a section of a page |
| occasion, lesson, novelty | CacheKey, CacheEntry, expected_growth |
| excerpt (of a column) | Selection |
| passing bytes | transient bytes |
| steps, rises, repeats (in a block) | deltas, wrapped deltas, dictionary |
| Harm, Blow (testbed) | Fault, PlannedFault (run records keep `harm` and `blows`) |
| crowd (a scenario's event) | tenants |
| Campaign, Trial, Stage, Stock, shelf (testbed program) | Comparison, TimedJoin, FaultInjector, TestData, cache |
| Dice, deal (data generator) | Random, scatter |
| Mood; Calm, Busy, Gone, Careless (test S3 server) | ServerMode; Normal, Overloaded, Down, Unconditional |
| Deafen, Mute (network cuts) | Inbound, Outbound |
| janitor | cleaner |
| stock, facts (fleet driver) | dataset, description |
| Stage (of a task: scheduler, worker, stall detector) | TaskPhase, TaskActivity, TaskWork |
| Stage (of a temporary replica, a trim, a change of witnesses) | ReplicaPhase, TrimPhase, ChangePhase |
| Part, Source (refresh) | JoinedRows, StageInput |
| Source (of a worker's sieve) | KeysOrigin |
| scheduler/racks/twins.rs; the decisions of racks/mod.rs and of ranges.rs | scheduler/twins.rs; uplinks.rs and offers.rs |
| worker/pulling, worker/budget.rs, worker/turns.rs | the crate budget |
| the testbed's cluster, data, network and demo | the crate sandbox |
| cli/tests | testing/end-to-end/tests |
