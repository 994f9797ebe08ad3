/*
 * The counts of one firm's exposure, between the shards and the ledger's leader.
 * testing/models/README.md maps the steps to classes. Leader changes and stale cuts are unlimited.
 * Only shard 0 asks for reservations.
 */

#include "include/common.pml"

#define SHARDS 2
#ifndef LIMIT
#define LIMIT 3
#endif
#define CAP 1
#define LARGE_ORDER (CAP + 2)

/* Guards. */
mtype = { shard_cap, lower_report, published_excess, report_receipt, fitting_grants };

/* Properties. */
hidden byte within_bound;

/* The shards' committed state: ShardCredit and Reservations. A level of 0 is none. */
short exposure[SHARDS];
short reported[SHARDS];
short ceiling[SHARDS] = CAP;
short requested_level[SHARDS];
short granted_level[SHARDS];
bool is_report_full[SHARDS];

/* The count that the cuts repeat, and one of an earlier cut. */
#define CURRENT 0
#define STALE 1
typedef Count {
  bool has_receipts;
  bool is_over_limit;
  byte granted_shards;
  byte named_shards; /* Whose latest report the receipt names. */
  byte applied_shards /* Whose latest report answers this count. */
};
Count counts[2];

/* The ledger's leader: CreditCounter. */
byte collected_shards;
byte unchanged_shards; /* Whose latest report is the collected one. */
short collected[SHARDS];
short collected_request[SHARDS];

hidden short counted, next_report, total, is_confirmed, shard_index;

inline accept_order(shard) {
  d_step {
    GUARD(shard_cap, exposure[shard] < ceiling[shard]) ->
    exposure[shard]++;
    CHECK(within_bound, exposure[0] + exposure[1] <= LIMIT + SHARDS * CAP)
  }
}

/* A cancel, or a fill that offsets a net exposure. */
inline lower_exposure(shard) {
  d_step { exposure[shard] > 0 -> exposure[shard]-- }
}

inline drop_grant(shard) {
  d_step { granted_level[shard] > 0 -> granted_level[shard] = 0 }
}

/* ShardCredit.applyCount. The shard knows only whether the total is over the limit, and may omit any change. */
inline apply_count(shard, count, has_refused_order, omits_change) {
  d_step {
    !CONTAINS(counts[count].applied_shards, shard) ->
    is_confirmed =
      counts[count].has_receipts && GUARD(report_receipt, CONTAINS(counts[count].named_shards, shard));
    if
    :: is_confirmed && CONTAINS(counts[count].granted_shards, shard) && requested_level[shard] > 0 ->
       granted_level[shard] = requested_level[shard]
    :: else
    fi;
    counted = MAX(reported[shard], granted_level[shard]);
    next_report = MAX((omits_change && is_confirmed -> reported[shard] : exposure[shard]), granted_level[shard]);
    if
    :: is_confirmed && counts[count].is_over_limit && HAS_GUARD(published_excess) ->
       ceiling[shard] = counted - 1
    :: is_confirmed && !(counts[count].is_over_limit && HAS_GUARD(published_excess)) ->
       ceiling[shard] = counted + CAP
    :: else
    fi;
    ceiling[shard] = MIN(ceiling[shard], (HAS_GUARD(lower_report) -> next_report + CAP : ceiling[shard]));
    reported[shard] = next_report;
    requested_level[shard] =
      (has_refused_order && granted_level[shard] == 0 -> exposure[shard] + LARGE_ORDER : 0);
    is_report_full[shard] = !is_confirmed;
    unchanged_shards = unchanged_shards & ~BIT(shard);
    counts[CURRENT].named_shards = counts[CURRENT].named_shards & ~BIT(shard);
    counts[STALE].named_shards = counts[STALE].named_shards & ~BIT(shard);
    counts[1 - count].applied_shards = counts[1 - count].applied_shards & ~BIT(shard);
    counts[count].applied_shards = counts[count].applied_shards | BIT(shard)
  }
}

/* A report of the wrong kind breaks the counter, which replace_counter covers. */
inline collect_report(shard) {
  d_step {
    CONTAINS(counts[CURRENT].applied_shards & ~collected_shards, shard) &&
    is_report_full[shard] != counts[CURRENT].has_receipts ->
    collected[shard] = reported[shard];
    collected_request[shard] = (requested_level[shard] > 0 -> LARGE_ORDER : 0);
    collected_shards = collected_shards | BIT(shard);
    unchanged_shards = unchanged_shards | BIT(shard)
  }
}

/* The current count stays in the network if delays_cut holds. */
inline end_count(delays_cut) {
  if
  :: delays_cut ->
     counts[STALE].has_receipts = counts[CURRENT].has_receipts;
     counts[STALE].is_over_limit = counts[CURRENT].is_over_limit;
     counts[STALE].granted_shards = counts[CURRENT].granted_shards;
     counts[STALE].named_shards = counts[CURRENT].named_shards;
     counts[STALE].applied_shards = counts[CURRENT].applied_shards
  :: else
  fi;
  counts[CURRENT].has_receipts = false;
  counts[CURRENT].is_over_limit = false;
  counts[CURRENT].granted_shards = 0;
  counts[CURRENT].named_shards = 0;
  counts[CURRENT].applied_shards = 0
}

inline forget_reports() {
  for (shard_index : 0 .. SHARDS - 1) {
    collected[shard_index] = 0;
    collected_request[shard_index] = 0
  }
  collected_shards = 0;
  unchanged_shards = 0
}

/* CreditCounter.startNextCount. */
inline start_next_count(delays_cut) {
  d_step {
    collected_shards == BIT(SHARDS) - 1 ->
    end_count(delays_cut);
    total = collected[0] + collected[1];
    for (shard_index : 0 .. SHARDS - 1) {
      if
      :: collected_request[shard_index] > 0 &&
         GUARD(fitting_grants, total + collected_request[shard_index] <= LIMIT) ->
         total = total + collected_request[shard_index];
         counts[CURRENT].granted_shards = counts[CURRENT].granted_shards | BIT(shard_index)
      :: else
      fi
    }
    counts[CURRENT].has_receipts = true;
    counts[CURRENT].is_over_limit = total > LIMIT;
    counts[CURRENT].named_shards = unchanged_shards;
    forget_reports()
  }
}

inline replace_counter(delays_cut) {
  d_step { end_count(delays_cut); forget_reports() }
}

inline run_shard(shard) {
  if
  :: accept_order(shard)
  :: lower_exposure(shard)
  :: drop_grant(shard)
  :: apply_count(shard, CURRENT, false, false)
  :: apply_count(shard, CURRENT, false, true)
  :: apply_count(shard, STALE, false, false)
  :: apply_count(shard, STALE, false, true)
  :: collect_report(shard)
  fi
}

active proctype Venue() {
  do
  :: atomic {
       if
       :: run_shard(0)
       :: run_shard(1)
       :: apply_count(0, CURRENT, true, false)
       :: start_next_count(false)
       :: start_next_count(true)
       :: replace_counter(false)
       :: replace_counter(true)
       fi;
       printf("exposures %d and %d, ceilings %d and %d\n", exposure[0], exposure[1], ceiling[0], ceiling[1])
     }
  od
}
