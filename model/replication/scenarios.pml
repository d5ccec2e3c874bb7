/*
 * The bounds of each search. A set is a bit mask of replica indexes, and replica 0 is the first
 * primary. SCENARIO_BOUNDS lists the numbers of elections, data records, crashes and fences.
 */

#if defined(SCENARIO_ELECTION)
#define REPLICA_COUNT 3
#define SCENARIO_BOUNDS(select) select(3, 2, 1, 0)

#elif defined(SCENARIO_REPLACE_BACKUP)
#define REPLICA_COUNT 4
#define PENDING_SET 11 /* {0, 1, 3} */
#define PLANNED_PRIMARY 0
#define SCENARIO_BOUNDS(select) select(1, 1, 1, 0)

#elif defined(SCENARIO_REPLACE_PRIMARY)
#define REPLICA_COUNT 4
#define PENDING_SET 14 /* {1, 2, 3} */
#define PLANNED_PRIMARY 3
#define SCENARIO_BOUNDS(select) select(2, 0, 1, 0)

#elif defined(SCENARIO_REELECTION)
#define REPLICA_COUNT 4
#define PENDING_SET 14 /* {1, 2, 3} */
#define PLANNED_PRIMARY 1
#define SCENARIO_BOUNDS(select) select(3, 0, 0, 0)

#elif defined(SCENARIO_DISJOINT_MOVE)
#define REPLICA_COUNT 6
#define PENDING_SET 56 /* {3, 4, 5} */
#define PLANNED_PRIMARY 3
#define SCENARIO_BOUNDS(select) select(0, 1, 1, 0)

#elif defined(SCENARIO_ABORT)
#define REPLICA_COUNT 4
#define PENDING_SET 14 /* {1, 2, 3} */
#define PLANNED_PRIMARY 3
#define MAY_ABORT true
#define SCENARIO_BOUNDS(select) select(2, 0, 1, 0)

#elif defined(SCENARIO_FENCE)
#define REPLICA_COUNT 3
#define SCENARIO_BOUNDS(select) select(1, 1, 2, 1)

#elif defined(SCENARIO_GATEWAY_RESTART)
#define REPLICA_COUNT 3
#define MAY_RESTART_GATEWAY true
#define SCENARIO_BOUNDS(select) select(1, 0, 0, 1)

#elif defined(SCENARIO_LINK_UPDATE)
#define REPLICA_COUNT 3
#define MAY_REPLACE_LINK true
#define SCENARIO_BOUNDS(select) select(1, 0, 0, 1)

#elif defined(SCENARIO_STANDBY_REMOVAL)
#define REPLICA_COUNT 3
#define IS_ATTACHMENT_MOVABLE true
#define SCENARIO_BOUNDS(select) select(1, 0, 1, 1)

#elif defined(SCENARIO_FENCE_TWICE)
#define REPLICA_COUNT 3
#define SCENARIO_BOUNDS(select) select(0, 1, 1, 2)

#elif defined(SCENARIO_TENTATIVE_COPY)
#define REPLICA_COUNT 4
#define TENTATIVE_LEARNER 3
#define SCENARIO_BOUNDS(select) select(1, 1, 0, 1)

#elif defined(SCENARIO_FENCE_MOVE)
#define REPLICA_COUNT 4
#define PENDING_SET 14 /* {1, 2, 3} */
#define PLANNED_PRIMARY 3
#define SCENARIO_BOUNDS(select) select(0, 0, 1, 1)

#elif defined(SCENARIO_FENCE_PAIR_MOVE)
#define REPLICA_COUNT 4
#define INITIAL_SET 3 /* {0, 1} */
#define PENDING_SET 12 /* {2, 3} */
#define PLANNED_PRIMARY 2
#define SCENARIO_BOUNDS(select) select(0, 1, 1, 1)

#else
#error "Define one of the SCENARIO_* macros."
#endif

#ifndef INITIAL_SET
#define INITIAL_SET 7 /* {0, 1, 2} */
#endif
#ifndef PENDING_SET
#define PENDING_SET 0
#define PLANNED_PRIMARY 0
#endif
#ifndef MAY_ABORT
#define MAY_ABORT false
#endif
#ifndef MAY_RESTART_GATEWAY
#define MAY_RESTART_GATEWAY false
#endif
#ifndef MAY_REPLACE_LINK
#define MAY_REPLACE_LINK false
#endif
#ifndef IS_ATTACHMENT_MOVABLE
#define IS_ATTACHMENT_MOVABLE false
#endif

/* A definition in CPPFLAGS overrides the scenario's bound. */
#ifndef MAX_ELECTIONS
#define get_elections(elections, data_records, crashes, fences) elections
#define MAX_ELECTIONS SCENARIO_BOUNDS(get_elections)
#endif
#ifndef MAX_DATA_RECORDS
#define get_data_records(elections, data_records, crashes, fences) data_records
#define MAX_DATA_RECORDS SCENARIO_BOUNDS(get_data_records)
#endif
#ifndef MAX_CRASHES
#define get_crashes(elections, data_records, crashes, fences) crashes
#define MAX_CRASHES SCENARIO_BOUNDS(get_crashes)
#endif
#ifndef MAX_FENCES
#define get_fences(elections, data_records, crashes, fences) fences
#define MAX_FENCES SCENARIO_BOUNDS(get_fences)
#endif
