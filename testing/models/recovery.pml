/*
 * One Raft group of the raft module, whose replicas restart on intact, old or empty disks.
 * testing/models/README.md maps the steps to classes and justifies the abstractions.
 *
 * Messages are not queued. A request stays deliverable for as long as its receiver would accept
 * it, an answer is recorded when it is given, and its use is a later step. That covers loss,
 * duplication, reordering and any delay.
 */

#include "include/common.pml"

#ifndef REPLICAS
#define REPLICAS 3
#endif
#ifndef MAX_TERM
#define MAX_TERM 2 /* 2 or 3. */
#endif
#define MAJORITY (REPLICAS / 2 + 1)

/* A lost election only disables steps, and a second winner is a violation, so two are enough. */
#ifndef CANDIDATES_PER_TERM
#define CANDIDATES_PER_TERM 2
#endif
#ifndef NO_COMMANDS
#define NO_COMMANDS false /* Leaders append only no-ops. */
#endif
#ifndef NO_OPERATOR
#define NO_OPERATOR false /* Nobody calls RaftReplica.trustDisk. */
#endif

/* The disks on which a replica may restart. Without MAX_RESTARTS, restarts are unlimited. */
#define INTACT 1
#define OLD 2
#define EMPTY 4
#define NEW_GROUP 8 /* The oldest backup: as empty, but without the damaged mark. */
#ifndef DISKS
#define DISKS (INTACT + OLD + EMPTY + NEW_GROUP)
#endif

/* The sets of replicas that may restart and campaign. Not for ABSTRACT_BOOTS, which renumbers. */
#ifndef RESTARTING_RANKS
#define RESTARTING_RANKS (BIT(REPLICAS) - 1)
#endif
#ifndef CANDIDATE_RANKS
#define CANDIDATE_RANKS (BIT(REPLICAS) - 1)
#endif

/* The fault model: how many replicas at a time have lost data and are not trusted again. */
#ifndef MAX_DATA_LOSSES
#define MAX_DATA_LOSSES (MAJORITY - 1)
#endif

/* Guards. */
mtype = {
  suspect_start, handshake_quorum, trusted_answers, fresh_answers, restored_term, spent_vote,
  trusted_votes, crash_vectors, handshake_crash_vectors, log_comparison, stale_term,
  uncommitted_tail, fresh_heartbeats, damaged_majority, trust_refuses_damage
};

/* -DGOAL=name asserts that an event never happens. The violation shows that the model has it. */
mtype = { healed_by_leader, healed_by_unanimous_election };
#ifndef GOAL
#define GOAL nothing
#endif

/* Properties. */
hidden byte one_leader_per_term, no_lost_entry, goal_is_unreachable;

/* Extension points for the models in proposals/. */
#ifndef PROTECTED_ENTRIES
#define PROTECTED_ENTRIES committed_entries
#endif
#ifndef MAY_VOTE
#define MAY_VOTE(voter, candidate) true
#endif
#ifndef MAY_LEAD
#define MAY_LEAD(candidate) true
#endif
#ifndef MAY_RECEIVE
#define MAY_RECEIVE(follower, leader_term, entries) true
#endif

/*
 * A leader appends a no-op and at most one command. A log is the set of its entries. Later entries
 * have higher bits, so the more up-to-date of two logs is the greater number.
 */
#define NO_OP(entry_term) BIT(2 * (entry_term) - 2)
#define COMMAND(entry_term) BIT(2 * (entry_term) - 1)
#define ENTRIES_BEFORE(entry) ((entry) - 1)
#define ENTRIES_THROUGH(entry) (2 * (entry) - 1)
#define FIRST_ENTRY(entries) ((entries) & -(entries))
#define APPENDED_ENTRIES (leader_log[1] | leader_log[2] | leader_log[3])

/* No later leader could lose a command of the last term. */
#define MAY_APPEND(entry_term) \
  (!NO_COMMANDS && entry_term < MAX_TERM && leader_log[entry_term] < COMMAND(entry_term))

#define HANDSHAKE 0
#define FOLLOWER 1
#define CANDIDATE 2
#define LEADER 3

#define TRUSTED 1
#define SUSPECT 2
#define DAMAGED 3

/* Storage, by rank. The damaged mark is trust[rank] == DAMAGED. */
byte term[REPLICAS];
byte stored_log[REPLICAS];

/* Memory, by rank. */
byte role[REPLICAS];
byte trust[REPLICAS];
byte has_voted[REPLICAS];

/* History, which no replica can read. */
byte has_lost_data[REPLICAS];
byte entries_before_boot[REPLICAS];
byte acknowledged_entries[REPLICAS]; /* By any boot, in the entry's own term; until committed. */
byte leader_log[4];                  /* By term, synced or not; 0 if nobody has won the term. */
byte committed_entries;
byte restart_count;

hidden byte rank, other_rank, checked_term, next_entry, member_count, damaged_count, has_quorum;

#if REPLICAS == 3
#define FOR_ANY_RANK(step) if :: step(0) :: step(1) :: step(2) fi
#else
#define FOR_ANY_RANK(step) if :: step(0) :: step(1) :: step(2) :: step(3) :: step(4) fi
#endif
#if MAX_TERM == 2
#define FOR_ANY_TERM(step) if :: step(1) :: step(2) fi
#else
#define FOR_ANY_TERM(step) if :: step(1) :: step(2) :: step(3) fi
#endif

#define COUNTS_AS_TRUSTED(owner, answer_trust) \
  (role[owner] == HANDSHAKE -> GUARD(trusted_answers, answer_trust == TRUSTED) \
                             : GUARD(trusted_votes, answer_trust == TRUSTED))
#define USES_CRASH_VECTORS(owner) \
  (HAS_GUARD(crash_vectors) && (HAS_GUARD(handshake_crash_vectors) || role[owner] != HANDSHAKE))

/* The rank of the replica that takes a step. */
#define self (_pid % REPLICAS)

/* Boot IDs, crash vectors and tallies have two interchangeable representations. */
#ifdef ABSTRACT_BOOTS
#include "include/abstract-boots.pml"
#else
#include "include/explicit-boots.pml"
#endif

inline become_follower(member, new_term) {
  has_voted[member] = has_voted[member] && new_term <= term[member];
  term[member] = MAX(term[member], new_term);
  role[member] = FOLLOWER;
  clear_tally(member)
}

inline become_trusted(member) {
  printf("%d is trusted\n", member);
  trust[member] = TRUSTED;
  has_lost_data[member] = false;
  entries_before_boot[member] = 0
}

/* ---- Restarts. A replica that is down is one that takes no step. ---- */

#ifdef MAX_RESTARTS
#define MAY_RESTART(disk) \
  ((DISKS) & disk && restart_count < MAX_RESTARTS && CONTAINS(RESTARTING_RANKS, self))
#else
#define MAY_RESTART(disk) ((DISKS) & disk)
#endif
#define HAS_OTHER_LOSS(peer) (peer < REPLICAS && peer != self && has_lost_data[peer % REPLICAS])
#define MAY_LOSE_DATA \
  (HAS_OTHER_LOSS(0) + HAS_OTHER_LOSS(1) + HAS_OTHER_LOSS(2) + HAS_OTHER_LOSS(3) \
   + HAS_OTHER_LOSS(4) < MAX_DATA_LOSSES)

inline start_boot(is_damaged) {
#ifdef MAX_RESTARTS
  restart_count++;
#endif
  printf("%d restarts with term %d and log %d\n", self, term[self], stored_log[self]);
  trust[self] = (is_damaged -> DAMAGED : (HAS_GUARD(suspect_start) -> SUSPECT : TRUSTED));
  role[self] = HANDSHAKE;
  has_voted[self] = false;
  entries_before_boot[self] = APPENDED_ENTRIES & (COMMAND(1) | COMMAND(2));
  clear_tally(self);
  draw_boot_id(self)
}

inline restart_intact() {
  d_step { MAY_RESTART(INTACT) -> start_boot(trust[self] == DAMAGED) }
}

inline restart_with_loss(disk, disk_term, disk_log) {
  d_step {
    MAY_RESTART(disk) && MAY_LOSE_DATA && (disk_term == 0 || leader_log[disk_term] != 0) ->
    term[self] = disk_term;
    stored_log[self] = disk_log;
    has_lost_data[self] = true;
    start_boot(disk == EMPTY)
  }
}

/* A backup may hold any prefix of any leader's log, entries that were replaced since included. */
inline restart_from_backup(backup_term) {
  if
  :: restart_with_loss(OLD, backup_term, leader_log[backup_term])
  :: restart_with_loss(OLD, backup_term, leader_log[backup_term] & ~COMMAND(backup_term))
  fi
}

/* ---- Handshake ---- */

inline finish_handshake() {
  printf("%d finishes its handshake in term %d\n", self, term[self]);
  become_follower(self, term[self]);
  has_voted[self] = HAS_GUARD(spent_vote)
}

inline finish_handshake_on_quorum() {
  evaluate_tally(self);
  if
  :: GUARD(handshake_quorum, has_quorum) -> finish_handshake()
  :: else
  fi
}

inline collect_answer(peer) {
  d_step {
    role[self] == HANDSHAKE && peer != self && CAN_ANSWER(peer, self) ->
    printf("%d answers the handshake of %d\n", peer, self);
    record_answer(self, peer);
    if
    :: !HAS_GUARD(restored_term)
    :: !HAS_GUARD(fresh_answers) -> term[self] = MAX(term[self], 1) /* Delayed since term 1. */
    :: else -> term[self] = MAX(term[self], term[peer])
    fi;
#ifdef ABSTRACT_BOOTS
    finish_handshake_on_quorum()
#endif
  }
}

/* The operator is right about old disks, but relies on the replica to notice an empty one. */
inline accept_operator_trust() {
  d_step {
    trust[self] == SUSPECT && !has_lost_data[self] && !NO_OPERATOR ||
    trust[self] == DAMAGED && !HAS_GUARD(trust_refuses_damage) ->
    become_trusted(self);
    if
    :: role[self] == HANDSHAKE -> finish_handshake()
    :: else
    fi
  }
}

/* ---- Elections ---- */

#define CAMPAIGNS_IN(peer, new_term) \
  (peer < REPLICAS && role[peer % REPLICAS] == CANDIDATE && term[peer % REPLICAS] == new_term)
#define CANDIDATE_COUNT(new_term) \
  (CAMPAIGNS_IN(0, new_term) + CAMPAIGNS_IN(1, new_term) + CAMPAIGNS_IN(2, new_term) + \
   CAMPAIGNS_IN(3, new_term) + CAMPAIGNS_IN(4, new_term) + (leader_log[new_term] != 0))

inline start_election(new_term) {
  d_step {
    role[self] != HANDSHAKE && new_term > term[self] && CONTAINS(CANDIDATE_RANKS, self) &&
    CANDIDATE_COUNT(new_term) < CANDIDATES_PER_TERM ->
    printf("%d campaigns in term %d\n", self, new_term);
    become_follower(self, new_term);
    role[self] = CANDIDATE;
    has_voted[self] = true
  }
}

inline lead_on_quorum(candidate) {
  evaluate_tally(candidate);
  if
  :: has_quorum ->
     printf("%d wins term %d with log %d\n", candidate, term[candidate], stored_log[candidate]);
     CHECK(one_leader_per_term, leader_log[term[candidate]] == 0);
     CHECK(goal_is_unreachable,
           GOAL != healed_by_unanimous_election || !has_lost_data[candidate] ||
           trust[0] == TRUSTED || trust[1] == TRUSTED || trust[2] == TRUSTED);
     leader_log[term[candidate]] = stored_log[candidate] | NO_OP(term[candidate]);
     role[candidate] = LEADER;
     clear_tally(candidate);
     record_leader_boots(candidate);
     become_trusted(candidate)
  :: else
  fi
}

inline grant_vote(candidate) {
  d_step {
    role[self] != HANDSHAKE && candidate != self && role[candidate] == CANDIDATE &&
    (term[candidate] > term[self] || term[candidate] == term[self] && !has_voted[self]) &&
    GUARD(log_comparison, stored_log[candidate] >= stored_log[self]) &&
    KNOWS_BOOT(candidate, self) && CAN_ANSWER(self, candidate) && MAY_VOTE(self, candidate) ->
    printf("%d votes for %d\n", self, candidate);
    become_follower(self, term[candidate]);
    has_voted[self] = true;
    record_answer(candidate, self);
#ifdef ABSTRACT_BOOTS
    lead_on_quorum(candidate)
#endif
  }
}

/* ---- Replication ---- */

#define ACCEPTS_LEADER(leader_term) \
  (role[self] != HANDSHAKE && leader_log[leader_term] != 0 && \
   GUARD(stale_term, leader_term >= term[self]) && HEARS_LEADER(self, leader_term))
#define MISSING_ENTRIES(leader_term) (leader_log[leader_term] & ~stored_log[self])

inline append_command() {
  d_step {
    role[self] == LEADER && MAY_APPEND(term[self]) ->
    printf("%d appends entry %d\n", self, COMMAND(term[self]));
    leader_log[term[self]] = leader_log[term[self]] | COMMAND(term[self])
  }
}

/* An entry counts as committed even if its leader never receives the acknowledgements. */
inline acknowledge_entry(entry, entry_term) {
  acknowledged_entries[self] = acknowledged_entries[self] | entry;
  member_count = 0;
  for (rank : 0 .. REPLICAS - 1) {
    member_count = member_count + IS_SUBSET(entry, acknowledged_entries[rank])
  }
  if
  :: member_count >= MAJORITY ->
     printf("entry %d is committed\n", entry);
     committed_entries = committed_entries | leader_log[entry_term] & ENTRIES_THROUGH(entry) &
                         ~ENTRIES_BEFORE(NO_OP(entry_term))
  :: else
  fi;
  for (rank : 0 .. REPLICAS - 1) {
    acknowledged_entries[rank] = acknowledged_entries[rank] & ~committed_entries
  }
}

/* A follower stores, syncs and acknowledges one entry, or the leader syncs one of its own. */
inline store_entry(leader_term) {
  d_step {
    ACCEPTS_LEADER(leader_term) && MISSING_ENTRIES(leader_term) != 0 &&
    MAY_RECEIVE(self, leader_term, FIRST_ENTRY(MISSING_ENTRIES(leader_term))) ->
    if
    :: role[self] == LEADER && term[self] == leader_term
    :: else -> become_follower(self, leader_term)
    fi;
    next_entry = FIRST_ENTRY(MISSING_ENTRIES(leader_term));
    printf("%d stores entry %d from the leader of term %d\n", self, next_entry, leader_term);
    stored_log[self] = leader_log[leader_term] & ENTRIES_THROUGH(next_entry);
    if
    :: next_entry >= NO_OP(leader_term) && leader_term < MAX_TERM ->
       acknowledge_entry(next_entry, leader_term)
    :: else
    fi;
    skip
  }
}

/* The least that a heartbeat to this boot can announce: the leader's log when the boot started. */
#define CATCH_UP_ENTRIES(leader_term) \
  (NO_OP(leader_term) | leader_log[leader_term] & \
   (HAS_GUARD(fresh_heartbeats) -> entries_before_boot[self] : 0) & \
   (HAS_GUARD(uncommitted_tail) -> APPENDED_ENTRIES : committed_entries))

inline regain_trust(leader_term) {
  d_step {
    trust[self] != TRUSTED && ACCEPTS_LEADER(leader_term) &&
    IS_SUBSET(CATCH_UP_ENTRIES(leader_term), stored_log[self]) &&
    MAY_RECEIVE(self, leader_term, 0) ->
    CHECK(goal_is_unreachable, GOAL != healed_by_leader || !has_lost_data[self]);
    become_follower(self, leader_term);
    become_trusted(self)
  }
}

/* ---- Processes ---- */

/* Leader completeness. A log that has an entry also has all that precede it. */
inline check_leader_logs() {
  for (checked_term : 2 .. MAX_TERM) {
    CHECK(no_lost_entry,
          leader_log[checked_term] == 0 ||
          IS_SUBSET(PROTECTED_ENTRIES & ENTRIES_BEFORE(NO_OP(checked_term)),
                    leader_log[checked_term]))
  }
  skip
}

/* Replica 0 leads term 1, and all replicas are trusted and have its no-op. */
inline initialize_group() {
  for (rank : 0 .. REPLICAS - 1) {
    term[rank] = 1;
    stored_log[rank] = NO_OP(1);
    role[rank] = (rank == 0 -> LEADER : FOLLOWER);
    trust[rank] = TRUSTED;
    has_voted[rank] = true
  }
  leader_log[1] = NO_OP(1);
  record_leader_boots(0);
  committed_entries = NO_OP(1)
}

proctype Replica() {
  do
  :: atomic {
       if
       :: restart_intact()
       :: FOR_ANY_TERM(restart_from_backup)
       :: restart_with_loss(NEW_GROUP, 0, 0)
       :: restart_with_loss(EMPTY, 0, 0)
       :: FOR_ANY_RANK(collect_answer)
       :: accept_operator_trust()
       :: FOR_ANY_TERM(start_election)
       :: FOR_ANY_RANK(grant_vote)
#ifndef ABSTRACT_BOOTS
       :: FOR_ANY_RANK(learn_boot_id)
       :: d_step { role[self] == HANDSHAKE -> finish_handshake_on_quorum() }
       :: d_step { role[self] == CANDIDATE && MAY_LEAD(self) -> lead_on_quorum(self) }
#endif
       :: append_command()
       :: FOR_ANY_TERM(store_entry)
       :: FOR_ANY_TERM(regain_trust)
       fi;
       d_step { reduce_state(); check_leader_logs() }
     }
  od
}

init {
  byte started_count;
  atomic {
    d_step { initialize_group() }
    for (started_count : 1 .. REPLICAS) { run Replica() }
  }
}
