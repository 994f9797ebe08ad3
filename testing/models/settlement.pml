/*
 * Sealing and closing of epochs, between two shards and the ledger. testing/models/README.md maps
 * the steps to classes and justifies the abstractions.
 *
 * Each Raft group is what recovery.pml shows it to be: one committed log, whose uncommitted tail a
 * leader change may drop. Leader changes, restarts and reconnections are unlimited.
 */

#include "include/common.pml"

#define SHARDS 2
#ifndef REPLICAS
#define REPLICAS 3 /* Of shard 0. Shard 1 has one, whose index is REPLICAS. */
#endif
#ifndef PACED_SHARDS
#define PACED_SHARDS 0 /* Shards that run SealPacer. The others may seal anything at any time. */
#endif
#ifndef MAX_EPOCH
#define MAX_EPOCH 3 /* 2 or 3. */
#endif
#ifndef WINDOW
#define WINDOW 2 /* ShardEpochs.MAX_LAG_EPOCHS. */
#endif
#ifndef FAULTY_LEADER
#define FAULTY_LEADER false /* Corrupts the ledger leader's memory, to exercise Ledger's checks. */
#endif

/* Guards. */
mtype = {
  window_admission, seal_cap, monotonic_seal, proposal_reset, committed_reports, committed_cuts,
  retained_deltas, all_seals, all_deltas, new_ranges_only, single_fold, new_connections,
  applied_before_leading, staged_term, staged_snapshot, epoch_check, range_check, digest_check
};

/* Properties. */
hidden byte settled_exactly_once, never_revised, lag_within_window, no_false_alarm,
  all_epochs_settle;

/*
 * There are three fills: the first and second of shard 0, and one of shard 1. A multiset of fills
 * is a sum with two bits for each. It stands for their rows, their range and their digest alike.
 */
#define FIRST_FILL 1
#define SECOND_FILL 4
#define OTHER_FILL 16
#define FILLS_OF(shard) (shard == 0 -> FIRST_FILL | SECOND_FILL : OTHER_FILL)
#define DELTA(shard, epoch) (epoch_fills[epoch] & FILLS_OF(shard))

/* The shards' committed state: ShardEpochs. */
byte epoch_fills[MAX_EPOCH + 1];
byte all_fills;
byte sealed_epoch[SHARDS];
byte shard_settled_epoch[SHARDS];

/* The shard leaders: SealPacer, and the seals (through, settled) that are not committed yet. */
byte target_epoch[SHARDS];
byte heard_settled_epoch[SHARDS];
byte proposed_through_epoch[SHARDS];
byte proposed_settled_epoch[SHARDS];
chan proposed_seals[SHARDS] = [2] of { byte, byte };

/* The shard replicas: what each has reported on its connection from the ledger leader. */
byte reported_epoch[REPLICAS + 1];
#define SHARD_OF(replica) (replica / REPLICAS)

/* The ledger leader: LedgerLeader, DeltaCollector and EpochProposer. */
byte cut_epoch;
byte history_epoch[SHARDS];
byte reported_fills[MAX_EPOCH + 1];
byte missing_fills[MAX_EPOCH + 1];
byte early_fills; /* Of the epoch after each shard's history_epoch, from a single report. */
byte accumulated_fills[MAX_EPOCH + 1];
byte closed_epoch;
bool is_leader_corrupt;

/* The ledger's entries that are not committed yet: (type, previous epoch, epoch, fills). */
mtype = { CHUNK, CLOSE };
chan proposed_entries = [12] of { mtype, byte, byte, byte };

/* The ledger's committed state: Ledger and StagedEpoch. */
byte settled_epoch;
byte settled_fills;
byte staged_epoch;
byte staged_fills;
bool is_staged_term_over;

hidden byte entry_type, previous_epoch, entry_epoch, entry_fills, seal_through, seal_settled;
hidden byte epoch_index, replica_index, sort_pass, applied_settled;
hidden byte agreed_epoch, vote_count, expected_fills, is_valid;

#if MAX_EPOCH == 2
#define FOR_ANY_EPOCH(step, index) if :: step(index, 1) :: step(index, 2) fi
#else
#define FOR_ANY_EPOCH(step, index) if :: step(index, 1) :: step(index, 2) :: step(index, 3) fi
#endif

/* ---- Shards ---- */

inline commit_fill(shard, fill) {
  d_step {
    !(all_fills & fill) && (fill != SECOND_FILL || all_fills & FIRST_FILL) &&
    sealed_epoch[shard] < MAX_EPOCH &&
    GUARD(window_admission, sealed_epoch[shard] + 1 - shard_settled_epoch[shard] <= WINDOW) ->
    CHECK(lag_within_window, sealed_epoch[shard] + 1 - settled_epoch <= WINDOW);
    epoch_fills[sealed_epoch[shard] + 1] = epoch_fills[sealed_epoch[shard] + 1] + fill;
    all_fills = all_fills + fill
  }
}

/* ShardEpochs.sealEpochs, with the arguments seal_through and seal_settled. */
inline apply_seal(shard) {
  shard_settled_epoch[shard] =
    MAX(shard_settled_epoch[shard], MIN(seal_settled, sealed_epoch[shard]));
  if
  :: HAS_GUARD(seal_cap) -> seal_through = MIN(seal_through, shard_settled_epoch[shard] + WINDOW)
  :: else
  fi;
  sealed_epoch[shard] = MAX(seal_through, (HAS_GUARD(monotonic_seal) -> sealed_epoch[shard] : 0));
  CHECK(lag_within_window, sealed_epoch[shard] - shard_settled_epoch[shard] <= WINDOW)
}

#define ANNOUNCED_EPOCH (HAS_GUARD(committed_cuts) -> settled_epoch : closed_epoch)

/* These two steps cover every pacer, and every causal cut. */
inline seal_unpaced(shard) {
  if
  :: d_step {
       shard >= PACED_SHARDS &&
       sealed_epoch[shard] < MIN(MAX_EPOCH, shard_settled_epoch[shard] + WINDOW) ->
       sealed_epoch[shard]++
     }
  :: d_step {
       shard >= PACED_SHARDS &&
       shard_settled_epoch[shard] < MIN(ANNOUNCED_EPOCH, sealed_epoch[shard]) ->
       shard_settled_epoch[shard]++
     }
  fi
}

inline receive_cut(shard) {
  d_step {
    shard < PACED_SHARDS &&
    (target_epoch[shard] != cut_epoch || heard_settled_epoch[shard] < ANNOUNCED_EPOCH) ->
    target_epoch[shard] = cut_epoch;
    heard_settled_epoch[shard] = MAX(heard_settled_epoch[shard], ANNOUNCED_EPOCH)
  }
}

/* A delayed cut, a deposed leader's cut, or the shard's own clock after the grace period. */
inline disturb_pacer(shard, epoch) {
  if
  :: d_step { shard < PACED_SHARDS -> target_epoch[shard] = epoch }
  :: d_step {
       shard < PACED_SHARDS && heard_settled_epoch[shard] < epoch && epoch <= settled_epoch ->
       heard_settled_epoch[shard] = epoch
     }
  fi
}

#define KNOWN_SETTLED(shard) MAX(heard_settled_epoch[shard], shard_settled_epoch[shard])
#define DUE_THROUGH(shard) MIN(target_epoch[shard], KNOWN_SETTLED(shard) + WINDOW)

inline propose_seal(shard) {
  d_step {
    nfull(proposed_seals[shard]) &&
    (DUE_THROUGH(shard) > MAX(proposed_through_epoch[shard], sealed_epoch[shard]) ||
     KNOWN_SETTLED(shard) > MAX(proposed_settled_epoch[shard], shard_settled_epoch[shard])) ->
    proposed_seals[shard] ! DUE_THROUGH(shard), KNOWN_SETTLED(shard);
    proposed_through_epoch[shard] = MAX(proposed_through_epoch[shard], DUE_THROUGH(shard));
    proposed_settled_epoch[shard] = KNOWN_SETTLED(shard)
  }
}

inline commit_seal(shard) {
  d_step { proposed_seals[shard] ? seal_through, seal_settled -> apply_seal(shard) }
}

/* A batch that names this fill epoch, whether or not such a fill exists. */
inline commit_causal_cut(shard, epoch) {
  d_step {
    shard < PACED_SHARDS ->
    seal_through = epoch - 1;
    seal_settled = 0;
    apply_seal(shard)
  }
}

inline change_shard_leader(shard) {
  d_step {
    shard < PACED_SHARDS ->
    do
    :: proposed_seals[shard] ? _, _
    :: empty(proposed_seals[shard]) -> break
    od;
    if
    :: HAS_GUARD(proposal_reset) ->
       proposed_through_epoch[shard] = 0;
       proposed_settled_epoch[shard] = 0
    :: else
    fi;
    target_epoch[shard] = 0;
    heard_settled_epoch[shard] = 0
  }
}

/* ---- Shard replicas ---- */

/* The last epoch that a majority of the replica's shard has reported. */
inline find_agreed_epoch(replica) {
  agreed_epoch = 0;
  for (epoch_index : 1 .. MAX_EPOCH) {
    vote_count = 0;
    for (replica_index : 0 .. REPLICAS) {
      vote_count = vote_count +
        (SHARD_OF(replica_index) == SHARD_OF(replica) && reported_epoch[replica_index] >= epoch_index)
    }
    agreed_epoch = (vote_count > (replica < REPLICAS -> REPLICAS / 2 : 0) -> epoch_index : agreed_epoch)
  }
}

#define VISIBLE_EPOCH(shard) \
  MAX(sealed_epoch[shard], (HAS_GUARD(committed_reports) -> 0 : proposed_through_epoch[shard]))

/* DeltaCollector.addSingleReport. No replica diverges here, so no range is disputed later. */
inline add_single_report(shard, last_epoch) {
  epoch_index = history_epoch[shard] + 1;
  if
  :: last_epoch >= epoch_index ->
     entry_fills = DELTA(shard, epoch_index) & ~early_fills;
     reported_fills[epoch_index] = reported_fills[epoch_index] | entry_fills;
     missing_fills[epoch_index] = missing_fills[epoch_index] | entry_fills;
     early_fills = early_fills | entry_fills
  :: else
  fi
}

/*
 * Sealer.reportSeals, LedgerLeader.onSealReport and SealQuorum, for a replica that has applied the
 * seals through applied_sealed. A delayed report is that of a lagging replica. One that knows a
 * lower settled epoch would only repeat more.
 */
inline report_seals(replica, applied_sealed) {
  d_step {
    applied_sealed > reported_epoch[replica] &&
    applied_sealed <= VISIBLE_EPOCH(SHARD_OF(replica)) ->
    applied_settled = MIN(applied_sealed, shard_settled_epoch[SHARD_OF(replica)]);
    CHECK(no_false_alarm, applied_settled <= settled_epoch);
    CHECK(no_false_alarm, applied_settled <= history_epoch[SHARD_OF(replica)]);
    reported_epoch[replica] = applied_sealed;
    find_agreed_epoch(replica);
    for (epoch_index : applied_settled + 1 .. agreed_epoch) {
      if
      :: GUARD(new_ranges_only, epoch_index > history_epoch[SHARD_OF(replica)]) ->
         entry_fills = DELTA(SHARD_OF(replica), epoch_index);
         reported_fills[epoch_index] = reported_fills[epoch_index] | entry_fills;
         missing_fills[epoch_index] = missing_fills[epoch_index] | (entry_fills & ~early_fills);
         early_fills = early_fills & ~entry_fills
      :: else
      fi
    }
    history_epoch[SHARD_OF(replica)] = MAX(history_epoch[SHARD_OF(replica)], agreed_epoch);
    add_single_report(SHARD_OF(replica), applied_sealed);
    cut_epoch = MAX(cut_epoch, agreed_epoch)
  }
}

/* Also stands for the replica's restart. */
inline close_connection(replica) {
  d_step { reported_epoch[replica] = 0 }
}

/* PendingEpoch.addDelta. */
inline fold_delta(shard, epoch) {
  missing_fills[epoch] = missing_fills[epoch] & ~FILLS_OF(shard);
  accumulated_fills[epoch] = accumulated_fills[epoch] + DELTA(shard, epoch)
}

inline fetch_delta(replica, epoch) {
  d_step {
    missing_fills[epoch] & FILLS_OF(SHARD_OF(replica)) &&
    shard_settled_epoch[SHARD_OF(replica)] < epoch && epoch <= reported_epoch[replica] &&
    (HAS_GUARD(retained_deltas) || epoch == sealed_epoch[SHARD_OF(replica)]) ->
    fold_delta(SHARD_OF(replica), epoch)
  }
}

/* The answer to a request that has timed out. */
inline receive_late_delta(shard, epoch) {
  d_step {
    reported_fills[epoch] & FILLS_OF(shard) &&
    GUARD(single_fold, missing_fills[epoch] & FILLS_OF(shard)) ->
    fold_delta(shard, epoch)
  }
}

/* ---- Ledger leader ---- */

inline announce_cut() {
  d_step {
    PACED_SHARDS > 0 && cut_epoch < MIN(MAX_EPOCH, settled_epoch + WINDOW) -> cut_epoch++
  }
}

#define COMPLETE_EPOCH \
  (HAS_GUARD(all_seals) -> MIN(history_epoch[0], history_epoch[1]) : history_epoch[0])
#define HAS_NO_FILLS(epoch) (epoch <= closed_epoch || reported_fills[epoch] == 0)
#define HAS_NO_FILLS_BEFORE(epoch) (HAS_NO_FILLS(epoch - 1) && (epoch < 3 || HAS_NO_FILLS(1)))

inline propose_chunk(epoch, fills) {
  if
  :: fills != 0 -> proposed_entries ! CHUNK, 0, epoch, fills
  :: else
  fi
}

inline forget_epoch(epoch) {
  reported_fills[epoch] = 0;
  missing_fills[epoch] = 0;
  accumulated_fills[epoch] = 0
}

/* DeltaCollector.closeCompleteEpochs and EpochProposer.closeThrough, with two chunks at most. */
inline close_through(epoch) {
  d_step {
    closed_epoch < epoch && epoch <= COMPLETE_EPOCH && HAS_NO_FILLS_BEFORE(epoch) &&
    (reported_fills[epoch] != 0 || epoch == COMPLETE_EPOCH) &&
    GUARD(all_deltas, missing_fills[epoch] == 0) && len(proposed_entries) <= 9 ->
    propose_chunk(epoch, accumulated_fills[epoch] % OTHER_FILL);
    propose_chunk(epoch, accumulated_fills[epoch] / OTHER_FILL * OTHER_FILL);
    proposed_entries ! CLOSE, closed_epoch, epoch, reported_fills[epoch];
    closed_epoch = epoch;
    forget_epoch(epoch)
  }
}

inline replace_ledger_leader() {
  do
  :: len(proposed_entries) > 0 && HAS_GUARD(applied_before_leading) -> proposed_entries ? _, _, _, _
  :: else -> break
  od;
  for (epoch_index : 1 .. MAX_EPOCH) { forget_epoch(epoch_index) }
  for (replica_index : 0 .. REPLICAS) {
    reported_epoch[replica_index] =
      (HAS_GUARD(new_connections) -> 0 : reported_epoch[replica_index])
  }
  cut_epoch = settled_epoch;
  history_epoch[0] = settled_epoch;
  history_epoch[1] = settled_epoch;
  closed_epoch = settled_epoch;
  early_fills = 0;
  is_leader_corrupt = false;
  is_staged_term_over = staged_fills != 0
}

inline corrupt_leader(variable, addend) {
  d_step {
    (FAULTY_LEADER && !is_leader_corrupt && closed_epoch < COMPLETE_EPOCH && addend != 0) ->
    variable = variable + addend;
    is_leader_corrupt = true
  }
}

/* ---- Ledger ---- */

inline discard_staged_chunks() {
  staged_epoch = 0;
  staged_fills = 0;
  is_staged_term_over = false
}

/* Ledger.closeEpoch. A refusal stops the leader. */
inline close_epoch() {
  is_valid =
    GUARD(epoch_check, previous_epoch == settled_epoch && entry_epoch > settled_epoch) &&
    GUARD(range_check, (entry_fills & settled_fills) == 0) &&
    GUARD(range_check, ((entry_fills | settled_fills) & FILLS_OF(0)) != SECOND_FILL) &&
    GUARD(digest_check, staged_fills == entry_fills);
  CHECK(no_false_alarm, is_valid || is_leader_corrupt);
  if
  :: is_valid ->
     CHECK(never_revised, entry_epoch > settled_epoch);
     CHECK(settled_exactly_once, staged_fills == epoch_fills[entry_epoch]);
     settled_epoch = entry_epoch;
     settled_fills = settled_fills + staged_fills
  :: else -> replace_ledger_leader()
  fi;
  discard_staged_chunks()
}

/* Ledger.applyEntry. */
inline commit_ledger_entry() {
  d_step {
    proposed_entries ? entry_type, previous_epoch, entry_epoch, entry_fills ->
    if
    :: staged_epoch == entry_epoch && GUARD(staged_term, !is_staged_term_over)
    :: else -> discard_staged_chunks()
    fi;
    if
    :: entry_type == CHUNK -> staged_epoch = entry_epoch; staged_fills = staged_fills + entry_fills
    :: else -> close_epoch()
    fi
  }
}

/* Changes nothing, unless the snapshot omits the staged chunks. */
inline restore_ledger_snapshot() {
  d_step { !HAS_GUARD(staged_snapshot) -> discard_staged_chunks() }
}

/* ---- Processes ---- */

inline finish_step() {
  d_step {
    /* Symmetry reduction: the replicas of shard 0 after the first are interchangeable. */
    for (sort_pass : 2 .. REPLICAS - 1) {
      for (replica_index : 1 .. REPLICAS - sort_pass) {
        if
        :: reported_epoch[replica_index] < reported_epoch[replica_index + 1] ->
           SWAP_WITH_NEXT(reported_epoch, replica_index)
        :: else
        fi
      }
    }
    printf("fills %d, sealed %d and %d, closed %d, staged fills %d, settled %d with fills %d\n",
           all_fills, sealed_epoch[0], sealed_epoch[1], closed_epoch, staged_fills, settled_epoch,
           settled_fills);
    expected_fills = 0;
    for (epoch_index : 1 .. settled_epoch) {
      expected_fills = expected_fills + epoch_fills[epoch_index]
    }
    CHECK(settled_exactly_once, settled_fills == expected_fills)
  }
}

inline run_shard(shard) {
  if
  :: seal_unpaced(shard)
  :: receive_cut(shard)
  :: propose_seal(shard)
  :: commit_seal(shard)
  fi
}

inline run_shard_replica(replica) {
  if
  :: report_seals(replica, sealed_epoch[SHARD_OF(replica)])
  :: FOR_ANY_EPOCH(fetch_delta, replica)
  fi
}

inline disturb_shard(shard) {
  if
  :: FOR_ANY_EPOCH(disturb_pacer, shard)
  :: FOR_ANY_EPOCH(commit_causal_cut, shard)
  :: FOR_ANY_EPOCH(receive_late_delta, shard)
  :: change_shard_leader(shard)
  fi
}

/*
 * The steps that must happen once faults stop, with just a majority of each shard reachable. They
 * form no cycle, so settlement makes progress if they stop only after the last epoch has settled.
 */
active proctype Protocol() {
  do
  :: atomic {
       if
       :: run_shard(0)
       :: run_shard(1)
       :: run_shard_replica(0)
#if REPLICAS >= 3
       :: run_shard_replica(1)
#endif
#if REPLICAS >= 5
       :: run_shard_replica(2)
#endif
       :: run_shard_replica(REPLICAS)
       :: announce_cut()
       :: close_through(1)
       :: close_through(2)
       :: close_through(MAX_EPOCH)
       :: commit_ledger_entry()
       :: else ->
          d_step { CHECK(all_epochs_settle, settled_epoch == MAX_EPOCH || is_leader_corrupt) }
       fi;
       finish_step()
     }
  od
}

/* The steps that may happen at any time, or never. */
active proctype Environment() {
  do
  :: atomic {
       if
       :: commit_fill(0, FIRST_FILL)
       :: commit_fill(0, SECOND_FILL)
       :: commit_fill(1, OTHER_FILL)
       :: disturb_shard(0)
       :: disturb_shard(1)
       :: d_step { replace_ledger_leader() }
       :: restore_ledger_snapshot()
       /* An epoch is skipped; rows are doubled; settled fills are proposed again. */
       :: corrupt_leader(closed_epoch, 1)
       :: corrupt_leader(accumulated_fills[closed_epoch + 1], reported_fills[closed_epoch + 1])
       :: corrupt_leader(accumulated_fills[closed_epoch + 1], settled_fills);
          reported_fills[closed_epoch + 1] = reported_fills[closed_epoch + 1] + settled_fills
       fi;
       finish_step()
     }
  od
}

active [REPLICAS + 1] proctype UnreliableReplica() {
  byte replica_number = _pid % (REPLICAS + 1);
  do
  :: atomic {
       if
       :: FOR_ANY_EPOCH(report_seals, replica_number)
       :: close_connection(replica_number)
       fi;
       finish_step()
     }
  od
}
