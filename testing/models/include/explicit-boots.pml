/*
 * Boot IDs, crash vectors and tallies as BootRegistry and Tally store them. IDs count up from 1,
 * which boots.pml justifies. Needs MAX_RESTARTS.
 */

typedef CrashVector { byte boot_id[REPLICAS] = 1 }; /* 0 for a peer whose boot is not known. */
typedef Attestation { byte attested_trust; byte attested_id[REPLICAS] }; /* All 0 if absent. */
typedef Tally { Attestation answer[REPLICAS] };

CrashVector vector[REPLICAS];
Tally tally[REPLICAS];

/* History. */
CrashVector live_at_start[REPLICAS]; /* The peers' boots when a boot started, until it knows one. */
CrashVector leader_vector[MAX_TERM + 1]; /* The leader's latest crash vector while it led. */
byte leader_rank[MAX_TERM + 1];

hidden byte members, all_agree, all_trusted;

#define BOOT_ID(member) vector[member].boot_id[member]
#define KNOWS_BOOT(member, peer) (vector[member].boot_id[peer] == BOOT_ID(peer))
#define CAN_ANSWER(member, owner) KNOWS_BOOT(member, owner)

/* RoleMachine.admitMessage. The leader may be deposed or dead by now. */
#define HEARS_LEADER(member, leader_term) \
  (leader_vector[leader_term].boot_id[member] == BOOT_ID(member) && \
   leader_vector[leader_term].boot_id[leader_rank[leader_term]] == \
     vector[member].boot_id[leader_rank[leader_term]])

inline record_leader_boots(member) {
  for (rank : 0 .. REPLICAS - 1) {
    leader_vector[term[member]].boot_id[rank] = vector[member].boot_id[rank]
  }
  leader_rank[term[member]] = member
}

inline draw_boot_id(member) {
  for (rank : 0 .. REPLICAS - 1) {
    if
    :: rank != member ->
       vector[member].boot_id[rank] = 0;
       live_at_start[member].boot_id[rank] = BOOT_ID(rank)
    :: else
    fi
  }
  BOOT_ID(member)++
}

/* A later boot of the peer that has overlapped with the local one. */
inline learn_boot_id(peer) {
  d_step {
    !KNOWS_BOOT(self, peer) ->
    vector[self].boot_id[peer] =
      MAX(vector[self].boot_id[peer] + 1, live_at_start[self].boot_id[peer]);
    if
    :: role[self] == LEADER -> record_leader_boots(self)
    :: else
    fi;
    live_at_start[self].boot_id[peer] = 1
  }
}

inline clear_answer(owner, member) {
  for (other_rank : 0 .. REPLICAS - 1) {
    tally[owner].answer[member].attested_id[other_rank] = 0
  }
  tally[owner].answer[member].attested_trust = 0
}

inline clear_tally(owner) {
  for (rank : 0 .. REPLICAS - 1) { clear_answer(owner, rank) }
  skip
}

inline record_answer(owner, member) {
  for (rank : 0 .. REPLICAS - 1) {
    tally[owner].answer[member].attested_id[rank] = vector[member].boot_id[rank]
  }
  tally[owner].answer[member].attested_trust = trust[member]
}

#define NAMES_BOOT(owner, member, peer) \
  (tally[owner].answer[member].attested_id[peer] == tally[owner].answer[peer].attested_id[peer])

/* Sets all_agree, all_trusted, member_count and damaged_count for the set `members`. */
inline inspect_answers(owner) {
  all_agree = true;
  all_trusted = true;
  member_count = 0;
  damaged_count = 0;
  for (rank : 0 .. REPLICAS - 1) {
    if
    :: CONTAINS(members, rank) && all_agree ->
       member_count++;
       damaged_count = damaged_count + (tally[owner].answer[rank].attested_trust == DAMAGED);
       all_trusted =
         all_trusted && COUNTS_AS_TRUSTED(owner, tally[owner].answer[rank].attested_trust);
       all_agree = tally[owner].answer[rank].attested_trust != 0;
       for (other_rank : 0 .. REPLICAS - 1) {
         all_agree = all_agree &&
           (!USES_CRASH_VECTORS(owner) || !CONTAINS(members | BIT(owner), other_rank) ||
            NAMES_BOOT(owner, rank, other_rank) && NAMES_BOOT(owner, other_rank, rank))
       }
    :: else
    fi
  }
}

/* Tally.hasQuorum. Sets has_quorum. */
inline evaluate_tally(owner) {
  record_answer(owner, owner);
  has_quorum = false;
  for (members : 1 .. BIT(REPLICAS) - 1) {
    inspect_answers(owner);
    has_quorum = has_quorum || all_agree &&
      (all_trusted && member_count >= MAJORITY ||
       member_count == REPLICAS && GUARD(damaged_majority, damaged_count < MAJORITY))
  }
  clear_answer(owner, owner)
}

/* This representation merges no states. */
inline reduce_state() { skip }
