/*
 * Tallies without boot IDs, which makes the state finite under unlimited restarts. A tally holds
 * only the answers that will form its quorum. Crash vectors are reduced to two consequences of
 * rising boot IDs. A replica's answer cannot agree with an earlier answer if:
 *
 *   1. the replica has restarted since, because the earlier answer cannot name its boot; or
 *   2. both are votes, and the replica knows a later boot of the earlier voter.
 *
 * Everything else is admitted. A quorum takes effect with its last answer, because delaying a
 * handshake's or an election's end enables nothing.
 */

/* Sets of ranks, by the rank of the tally's owner. */
byte answered_ranks[REPLICAS];
byte restarted_ranks[REPLICAS];   /* Have restarted since they voted. */
byte disagreeing_ranks[REPLICAS]; /* Have not answered, and can no longer agree. */

byte needs_all_answers[REPLICAS];
byte damaged_answer_count[REPLICAS];

#define KNOWS_BOOT(member, peer) true
#define CAN_ANSWER(member, owner) \
  (!CONTAINS(answered_ranks[owner] | disagreeing_ranks[owner], member))
#define HEARS_LEADER(member, leader_term) true

inline record_leader_boots(member) { skip }

inline clear_tally(owner) {
  answered_ranks[owner] = 0;
  restarted_ranks[owner] = 0;
  disagreeing_ranks[owner] = 0;
  needs_all_answers[owner] = false;
  damaged_answer_count[owner] = 0
}

/* A handshake that can no longer reach a quorum starts again, and such an election is lost. */
inline discard_failed_tally(owner) {
  if
  :: CONTAINS(disagreeing_ranks[owner], owner) ||
     COUNT_RANKS(disagreeing_ranks[owner]) >
       (needs_all_answers[owner] -> 0 : REPLICAS - MAJORITY - (role[owner] == HANDSHAKE)) ->
     clear_tally(owner);
     role[owner] = (role[owner] == CANDIDATE -> FOLLOWER : HANDSHAKE)
  :: else
  fi
}

inline mark_disagreeing(owner, member) {
  disagreeing_ranks[owner] = disagreeing_ranks[owner] | BIT(member) & ~answered_ranks[owner];
  discard_failed_tally(owner)
}

/* Rule 1. */
inline draw_boot_id(member) {
  for (rank : 0 .. REPLICAS - 1) {
    if
    :: answered_ranks[rank] != 0 && USES_CRASH_VECTORS(rank) ->
       restarted_ranks[rank] = restarted_ranks[rank] |
         (role[rank] == CANDIDATE -> BIT(member) & answered_ranks[rank] : 0);
       mark_disagreeing(rank, member)
    :: else
    fi
  }
  skip
}

inline record_answer(owner, member) {
  /* Rule 2: whoever answers knows the owner's current boot. */
  for (rank : 0 .. REPLICAS - 1) {
    if
    :: CONTAINS(restarted_ranks[rank], owner) -> mark_disagreeing(rank, member)
    :: else
    fi
  }
  answered_ranks[owner] = answered_ranks[owner] | BIT(member);
  needs_all_answers[owner] = needs_all_answers[owner] || !COUNTS_AS_TRUSTED(owner, trust[member]);
  damaged_answer_count[owner] = damaged_answer_count[owner] + (trust[member] == DAMAGED);
  discard_failed_tally(owner)
}

/* Tally.hasQuorum. Sets has_quorum. */
inline evaluate_tally(owner) {
  member_count = COUNT_RANKS(answered_ranks[owner]);
  damaged_count = damaged_answer_count[owner] + (trust[owner] == DAMAGED);
  has_quorum =
    !needs_all_answers[owner] &&
      member_count + COUNTS_AS_TRUSTED(owner, trust[owner]) >= MAJORITY ||
    member_count + 1 == REPLICAS && GUARD(damaged_majority, damaged_count < MAJORITY)
}

/* ---- Symmetry reduction. No step depends on a rank, so any renumbering is sound. ---- */

hidden int sort_key[REPLICAS];
hidden byte sort_pass;

inline swap_bit_with_next(set, index) {
  set = (CONTAINS(set, index) == CONTAINS(set, index + 1) -> set : set ^ (3 << index))
}

inline swap_replica_with_next(member) {
  SWAP_WITH_NEXT(sort_key, member);
  SWAP_WITH_NEXT(term, member);
  SWAP_WITH_NEXT(stored_log, member);
  SWAP_WITH_NEXT(role, member);
  SWAP_WITH_NEXT(trust, member);
  SWAP_WITH_NEXT(has_voted, member);
  SWAP_WITH_NEXT(has_lost_data, member);
  SWAP_WITH_NEXT(entries_before_boot, member);
  SWAP_WITH_NEXT(acknowledged_entries, member);
  SWAP_WITH_NEXT(answered_ranks, member);
  SWAP_WITH_NEXT(restarted_ranks, member);
  SWAP_WITH_NEXT(disagreeing_ranks, member);
  SWAP_WITH_NEXT(needs_all_answers, member);
  SWAP_WITH_NEXT(damaged_answer_count, member);
  for (other_rank : 0 .. REPLICAS - 1) {
    swap_bit_with_next(answered_ranks[other_rank], member);
    swap_bit_with_next(restarted_ranks[other_rank], member);
    swap_bit_with_next(disagreeing_ranks[other_rank], member)
  }
}

inline sort_replicas() {
  for (rank : 0 .. REPLICAS - 1) {
    sort_key[rank] =
      role[rank] << 29 | trust[rank] << 27 | term[rank] << 24 | has_voted[rank] << 23 |
      has_lost_data[rank] << 22 | stored_log[rank] << 15 |
      (3 * entries_before_boot[rank] + acknowledged_entries[rank]) << 7;
    for (other_rank : 0 .. REPLICAS - 1) {
      sort_key[rank] = sort_key[rank] + CONTAINS(answered_ranks[rank], other_rank) +
        (1 + role[other_rank] * term[other_rank]) *
        (2 * CONTAINS(answered_ranks[other_rank], rank) +
         CONTAINS(restarted_ranks[other_rank] | disagreeing_ranks[other_rank], rank))
    }
  }
  for (sort_pass : 2 .. REPLICAS) {
    for (rank : 0 .. REPLICAS - sort_pass) {
      if
      :: sort_key[rank] < sort_key[rank + 1] -> swap_replica_with_next(rank)
      :: else
      fi
    }
  }
}

/* Merges states that differ only in ranks, or in a role or a vote that no further step can use. */
inline reduce_state() {
  for (rank : 0 .. REPLICAS - 1) {
    role[rank] = (role[rank] == LEADER && !MAY_APPEND(term[rank]) -> FOLLOWER : role[rank]);
    has_voted[rank] = has_voted[rank] || CANDIDATES_PER_TERM == 1 && leader_log[term[rank]] != 0
  }
  sort_replicas()
}
