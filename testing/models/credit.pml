/*
 * The counts of one firm's exposure, between the shards and the ledger's leader.
 * testing/models/README.md maps the steps to classes. Leader changes and stale cuts are unlimited.
 * Only shard 0 gets grants.
 *
 * RAISED_CAP: the operator has set the cap to the limit, so only one cap must fit.
 * SKIPPED=SHARD: the counts may go on without that shard. Its open count is then the stale cut.
 */

#include "include/common.pml"

#define SHARDS 2
#ifdef RAISED_CAP
#define LIMIT 2
#define CAP LIMIT
#define GRANT 1
#define FITTING_CAPS 1
#define BOUND (LIMIT + SHARDS * CAP)
#else
#define LIMIT 4
#define CAP (LIMIT / SHARDS)
#define GRANT 2
#define FITTING_CAPS SHARDS
#define BOUND LIMIT
#endif
#ifndef SKIPPED
#define SKIPPED SHARDS
#endif
#define MAY_SKIP (SKIPPED < SHARDS)
#define UNCHANGED_CAP (CAP + 1)

/* Guards. */
mtype = { shard_cap, lower_report, fitting_caps, held_renewal, report_receipt, fitting_grants, reported_grants };
mtype = { stale_caps, missed_caps, open_grants };

/* Properties. */
hidden byte within_limit;

/* The shards' committed state: CreditCeilings, and the Reservation of shard 0. */
byte exposure[SHARDS];
byte reported[SHARDS];
byte ceiling[SHARDS] = CAP;
byte cap[SHARDS] = CAP;
bool is_report_full[SHARDS];
byte granted_value;
byte used_value;
byte reported_grant;

/* The count that the cuts repeat, and one of an earlier cut. */
#define CURRENT 0
#define STALE 1
typedef Count {
  bool has_receipts;
  bool has_grant;
  byte new_cap;
  byte named_shards; /* Whose latest report the receipt names. */
  byte applied_shards /* Whose latest report answers this count. */
};
Count counts[2];
#define OPEN_COUNT(shard) (is_skipping && shard == SKIPPED -> STALE : CURRENT)

/* The ledger's leader: CreditCounter and CreditAllocator. */
byte collected_shards;
byte unchanged_shards; /* Whose latest report is the collected one. */
byte collected_total;
byte published_cap = CAP;
byte complete_counts;
bool is_skipping;
byte skipped_total; /* The last collected report of SKIPPED, with its grants. */
bool has_replaced_cap;
byte replaced_cap;

hidden short counted, next_report, next_ceiling, is_confirmed, renews_cap, fitting_cap;
hidden short is_silent, is_stale, credit;

inline accept_order(shard) {
  d_step {
    GUARD(shard_cap, exposure[shard] < ceiling[shard]) ->
    exposure[shard]++;
    CHECK(within_limit, exposure[0] + exposure[1] <= BOUND)
  }
}

inline use_grant() {
  d_step {
    granted_value > 0 ->
    granted_value--;
    used_value++;
    ceiling[0]++;
    exposure[0]++;
    CHECK(within_limit, exposure[0] + exposure[1] <= BOUND)
  }
}

/* A cancel, or a fill that offsets a net exposure. */
inline lower_exposure(shard) {
  d_step { exposure[shard] > 0 -> exposure[shard]-- }
}

inline release_grant() {
  d_step { granted_value > 0 -> granted_value = 0 }
}

/* CreditCeilings.applyCount. A shard without a reservation and with the configured cap may omit a change. */
inline apply_count(shard, count, omits_change) {
  d_step {
    !CONTAINS(counts[count].applied_shards, shard) && (count == STALE || OPEN_COUNT(shard) == CURRENT) ->
    is_confirmed =
      counts[count].has_receipts && GUARD(report_receipt, CONTAINS(counts[count].named_shards, shard));
    renews_cap =
      is_confirmed && !is_report_full[shard] && GUARD(held_renewal, counts[count].new_cap == UNCHANGED_CAP);
    if
    :: is_confirmed && counts[count].new_cap != UNCHANGED_CAP -> cap[shard] = counts[count].new_cap
    :: is_confirmed && counts[count].new_cap == UNCHANGED_CAP && is_report_full[shard] -> cap[shard] = CAP
    :: else
    fi;
    counted = reported[shard];
    next_report = exposure[shard];
    if
    :: omits_change && renews_cap && cap[shard] == CAP && exposure[shard] <= reported[shard] + 1 &&
       (shard != 0 || granted_value + used_value + counts[count].has_grant == 0) ->
       next_report = reported[shard]
    :: else
    fi;
    if
    :: shard == 0 ->
       granted_value = (is_confirmed && counts[count].has_grant -> GRANT : granted_value);
       counted = counted + used_value;
       used_value = 0;
       reported_grant = (HAS_GUARD(reported_grants) -> granted_value : 0)
    :: else
    fi;
    next_ceiling = (is_confirmed -> counted : next_report);
    next_ceiling = (HAS_GUARD(lower_report) -> MIN(next_ceiling, next_report) : next_ceiling) + cap[shard];
    ceiling[shard] = (renews_cap -> next_ceiling : MIN(next_ceiling, ceiling[shard]));
    reported[shard] = next_report;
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
    CONTAINS(counts[OPEN_COUNT(shard)].applied_shards & ~collected_shards, shard) &&
    is_report_full[shard] != counts[OPEN_COUNT(shard)].has_receipts ->
    counted = reported[shard] + (shard == 0 -> reported_grant : 0);
    if
    :: shard == SKIPPED -> skipped_total = counted
    :: else -> collected_total = collected_total + counted
    fi;
    collected_shards = collected_shards | BIT(shard);
    unchanged_shards = unchanged_shards | BIT(shard)
  }
}

/* The current count stays in the network if delays_cut holds. */
inline end_count(delays_cut) {
  if
  :: delays_cut ->
     counts[STALE].has_receipts = counts[CURRENT].has_receipts;
     counts[STALE].has_grant = counts[CURRENT].has_grant;
     counts[STALE].new_cap = counts[CURRENT].new_cap;
     counts[STALE].named_shards = counts[CURRENT].named_shards;
     counts[STALE].applied_shards = counts[CURRENT].applied_shards
  :: else
  fi;
  counts[CURRENT].has_receipts = false;
  counts[CURRENT].has_grant = false;
  counts[CURRENT].new_cap = 0;
  counts[CURRENT].named_shards = 0;
  counts[CURRENT].applied_shards = 0
}

inline forget_reports() {
  collected_total = 0;
  collected_shards = 0;
  unchanged_shards = 0
}

/* CreditAllocator.createCount. It picks the highest cap that fits, or 0 for an order that waits. */
inline start_next_count(delays_cut, has_request) {
  d_step {
    collected_shards == BIT(SHARDS) - 1 ||
    (complete_counts == 2 && (collected_shards | BIT(SKIPPED)) == BIT(SHARDS) - 1) ->
    is_confirmed = counts[CURRENT].has_receipts;
    is_silent = collected_shards != BIT(SHARDS) - 1;
    is_stale = is_silent || is_skipping;
    complete_counts = (MAY_SKIP -> MIN(2, complete_counts + 1) : 0);
    end_count((is_silent -> !is_skipping : delays_cut));
    is_skipping = is_silent;
    has_replaced_cap = has_replaced_cap && is_stale;
    replaced_cap = (is_stale -> replaced_cap : 0);
    credit = LIMIT - collected_total - skipped_total;
    credit = credit - (HAS_GUARD(stale_caps) && FITTING_CAPS > 1 -> replaced_cap : 0);
    credit = credit - (HAS_GUARD(open_grants) && is_silent && SKIPPED == 0 -> counts[STALE].has_grant * GRANT : 0);
    counts[CURRENT].has_grant =
      has_request && is_confirmed && !(is_silent && SKIPPED == 0) &&
      GRANT + (HAS_GUARD(fitting_grants) -> FITTING_CAPS * published_cap : 0) <= credit;
    fitting_cap = (credit - counts[CURRENT].has_grant * GRANT) / FITTING_CAPS;
    fitting_cap = (has_request && !counts[CURRENT].has_grant -> 0 : MAX(0, fitting_cap));
    fitting_cap = (HAS_GUARD(fitting_caps) -> fitting_cap : published_cap);
    if
    :: MAY_SKIP && fitting_cap != published_cap ->
       has_replaced_cap = true;
       replaced_cap = MAX(replaced_cap, published_cap)
    :: else
    fi;
    counts[CURRENT].new_cap =
      (fitting_cap != published_cap || (HAS_GUARD(missed_caps) && has_replaced_cap && is_stale && !is_silent)
       -> fitting_cap : UNCHANGED_CAP);
    published_cap = fitting_cap;
    counts[CURRENT].has_receipts = true;
    counts[CURRENT].named_shards = unchanged_shards;
    forget_reports()
  }
}

inline replace_counter(delays_cut) {
  d_step {
    end_count(delays_cut);
    forget_reports();
    published_cap = CAP;
    complete_counts = 0;
    is_skipping = false;
    skipped_total = 0;
    has_replaced_cap = false;
    replaced_cap = 0
  }
}

inline run_shard(shard) {
  if
  :: accept_order(shard)
  :: lower_exposure(shard)
  :: apply_count(shard, CURRENT, false)
  :: apply_count(shard, CURRENT, true)
  :: apply_count(shard, STALE, false)
  :: apply_count(shard, STALE, true)
  :: collect_report(shard)
  fi
}

active proctype Venue() {
  do
  :: atomic {
       if
       :: run_shard(0)
       :: run_shard(1)
       :: use_grant()
       :: release_grant()
       :: start_next_count(false, false)
       :: start_next_count(false, true)
       :: start_next_count(true, false)
       :: start_next_count(true, true)
       :: replace_counter(false)
       :: replace_counter(true)
       fi;
       printf("exposures %d and %d, ceilings %d and %d\n", exposure[0], exposure[1], ceiling[0], ceiling[1])
     }
  od
}
