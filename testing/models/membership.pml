/*
 * Membership changes of one group on four nodes, while one node at a time returns with an old disk.
 * See docs/contributors/consensus.md. Elections and handshakes are atomic here; recovery.pml covers their
 * messages. Each leader appends one entry, so a log is a set of terms.
 *
 * Options:
 *   VOTERS=n           The first membership has 2 to 4 voters; default 3.
 *   MIN_VOTERS=n       2 or 3; default 3.
 *   MAX_TERM=n         Default 3.
 *   MAX_MEMBERSHIPS=n  Including the first; default 4.
 *   MAX_ROLLBACKS=n    Default 0.
 *   UNSYNCED           A leader sends a membership before it has stored it, and may crash meanwhile.
 *   REMOVED=guard      One of the guards below.
 */

#include "include/common.pml"

mtype = { restatement, stored_by_majority, same_membership_votes,
          same_membership_handshake, entries_on_remaining_voters, electing_learners,
          planned_demotion };

#ifndef VOTERS
#define VOTERS 3
#endif
#ifndef MIN_VOTERS
#define MIN_VOTERS 3
#endif
#ifndef MAX_TERM
#define MAX_TERM 3
#endif
#ifndef MAX_MEMBERSHIPS
#define MAX_MEMBERSHIPS 4
#endif
#ifndef MAX_ROLLBACKS
#define MAX_ROLLBACKS 0
#endif

#ifndef UNSYNCED
#define UNSYNCED false
#endif

#define NODES 4
#define TRUSTED 0
#define CATCHING_UP 1
#define HANDSHAKING 2

/* Every membership that was ever created. A node holds an index into these arrays. */
byte membership_term[MAX_MEMBERSHIPS];
byte membership_version[MAX_MEMBERSHIPS];
byte voters[MAX_MEMBERSHIPS];
byte non_members[MAX_MEMBERSHIPS];
/* The learner that has left two voters, or may join them. Otherwise empty. */
byte learners[MAX_MEMBERSHIPS];
/* Membership.getRetainedIds. */
byte retained[MAX_MEMBERSHIPS];
byte membership_count = 1;

byte term[NODES] = 1;
byte log[NODES];
byte membership[NODES];
/* 1 plus the stored membership, while a leader's write of a later one is pending. Otherwise 0. */
byte stored_membership[NODES];
byte phase[NODES];
byte leaders;
/* By leader: the nodes that have acknowledged its membership, and those that have its entry. */
byte membership_acks[NODES];
byte entry_acks[NODES];

byte committed;
byte won_terms = BIT(1);
byte rolled_back;
byte rollback_count;

/* The node that takes the next step, and the peer or the set of nodes with which it does so. */
byte node;
byte other;

hidden byte peer, is_valid, is_trusted, new_voters, new_learners, new_retained;
hidden byte one_leader_per_term, no_lost_entry;

#define IS_NEWER(left, right) \
  (membership_term[left] > membership_term[right] \
   || (membership_term[left] == membership_term[right] \
       && membership_version[left] > membership_version[right]))
#define VOTERS_OF(node) voters[membership[node]]
/* Membership.getElectorIds. */
#define ELECTORS (VOTERS_OF(node) | HAS_GUARD(electing_learners) * LEARNERS)
#define LEARNERS learners[membership[node]]
#define RETAINED retained[membership[node]]
#define IS_MAJORITY(set) \
  (2 * COUNT_RANKS((set) & VOTERS_OF(node)) > COUNT_RANKS(VOTERS_OF(node)) \
   || (RETAINED != 0 && IS_SUBSET(RETAINED, (set))))
#define LEADS CONTAINS(leaders, node)

/* Leader.advanceMembership and Leader.isEstablished. */
#define MAY_CREATE (LEADS && membership_count < MAX_MEMBERSHIPS && CONTAINS(committed, term[node]))
#define IS_RESTATED (membership_term[membership[node]] == term[node])
#define IS_ESTABLISHED \
  (GUARD(restatement, IS_RESTATED) && stored_membership[node] == 0 \
   && GUARD(stored_by_majority, IS_MAJORITY(membership_acks[node])) \
   && IS_MAJORITY(entry_acks[node]))

/* A replica that does not lead sends nothing before its pending write is complete. */
inline step_down(id) {
  stored_membership[id] = 0;
  leaders = leaders & ~BIT(id);
  membership_acks[id] = 0;
  entry_acks[id] = 0
}

/* RoleMachine.observeTerm and observeMembership, for any message that carries a membership. */
inline deliver_message(sender, receiver) {
  if
  :: term[sender] > term[receiver] -> term[receiver] = term[sender]; step_down(receiver)
  :: else
  fi;
  if
  :: IS_NEWER(membership[sender], membership[receiver]) ->
     membership[receiver] = membership[sender];
     step_down(receiver)
  :: else
  fi
}

/* Tally.hasQuorum for the set `other`. */
inline evaluate_tally(guard) {
  is_valid = IS_SUBSET(other, ELECTORS) && IS_MAJORITY(other);
  is_trusted = true;
  for (peer : 0 .. NODES - 1) {
    if
    :: CONTAINS(other, peer) ->
       is_trusted = is_trusted && (phase[peer] == TRUSTED || !CONTAINS(VOTERS_OF(node), peer));
       is_valid = is_valid && GUARD(guard, !IS_NEWER(membership[peer], membership[node]))
    :: else
    fi
  }
  is_valid = is_valid && (is_trusted || other == ELECTORS)
}

inline run_election() {
  evaluate_tally(same_membership_votes);
  for (peer : 0 .. NODES - 1) {
    /* Of two logs, the one with the later last term is the greater number. */
    is_valid = is_valid && (!CONTAINS(other, peer)
      || (phase[peer] != HANDSHAKING && term[peer] <= term[node] && log[peer] <= log[node]))
  }
  if
  :: is_valid && (CONTAINS(VOTERS_OF(node), node) || membership_count < MAX_MEMBERSHIPS) ->
     term[node]++;
     printf("%d wins term %d with the votes %x\n", node, term[node], other);
     CHECK(one_leader_per_term, !CONTAINS(won_terms, term[node]));
     CHECK(no_lost_entry, IS_SUBSET(committed & (BIT(term[node]) - 1), log[node]));
     for (peer : 0 .. NODES - 1) {
       if
       :: CONTAINS(other, peer) -> deliver_message(node, peer)
       :: else
       fi
     }
     won_terms = won_terms | BIT(term[node]);
     start_leading();
     if
     :: !CONTAINS(VOTERS_OF(node), node) -> change_voters(BIT(node), false, 0, 0)
     :: else
     fi
  :: else
  fi
}

inline start_leading() {
  leaders = leaders | BIT(node);
  log[node] = log[node] | BIT(term[node]);
  phase[node] = TRUSTED;
  rolled_back = rolled_back & ~BIT(node);
  membership_acks[node] = BIT(node);
  entry_acks[node] = BIT(node)
}

inline run_handshake() {
  evaluate_tally(same_membership_handshake);
  if
  :: is_valid ->
     printf("%d completes its handshake with %x\n", node, other);
     phase[node] = CATCHING_UP;
     for (peer : 0 .. NODES - 1) {
       term[node] = MAX(term[node], CONTAINS(other, peer) * term[peer])
     }
  :: else
  fi
}

inline commit_on_majority() {
  if
  :: IS_MAJORITY(entry_acks[node]) ->
     committed = committed | BIT(term[node]);
     for (peer : 0 .. NODES - 1) {
       CHECK(no_lost_entry, log[peer] < BIT(term[node]) || CONTAINS(log[peer], term[node]))
     }
  :: else
  fi
}

/* A node that votes in neither of two consecutive memberships may be dropped from the second. */
inline create_membership(may_drop) {
  printf("%d creates membership %d with the voters %x\n", node, membership_count, new_voters);
  membership_term[membership_count] = term[node];
  membership_version[membership_count] = membership_version[membership[node]] + 1;
  voters[membership_count] = new_voters;
  learners[membership_count] = (COUNT_RANKS(new_voters) == 2) * new_learners;
  retained[membership_count] = new_retained;
  non_members[membership_count] = (may_drop) * ((BIT(NODES) - 1) & ~new_voters);
  if
  :: UNSYNCED && stored_membership[node] == 0 -> stored_membership[node] = membership[node] + 1
  :: else
  fi;
  membership[node] = membership_count;
  membership_count++;
  membership_acks[node] = BIT(node)
}

inline restart_with_log(kept_log) {
  log[node] = kept_log;
  phase[node] = HANDSHAKING;
  step_down(node);
  for (peer : 0 .. NODES - 1) {
    membership_acks[peer] = membership_acks[peer] & ~BIT(node);
    entry_acks[peer] = entry_acks[peer] & ~BIT(node)
  }
}

#define IS_PEER (other < NODES && other != node)
#define FOLLOWS (LEADS && IS_PEER && phase[other] != HANDSHAKING && term[other] <= term[node])
#define STEP(condition, action) :: d_step { (condition) -> action; skip }

inline send_append() {
  printf("%d appends to %d\n", node, other);
  term[other] = term[node];
  step_down(other);
  log[other] = log[node];
  entry_acks[node] = entry_acks[node] | BIT(other);
  commit_on_majority()
}

inline send_heartbeat() {
  printf("%d sends a heartbeat to %d\n", node, other);
  deliver_message(node, other);
  membership_acks[node] = membership_acks[node] | BIT(other);
  if
  :: CONTAINS(entry_acks[node], other) ->
     phase[other] = TRUSTED;
     rolled_back = rolled_back & ~BIT(other)
  :: else
  fi
}

inline change_voters(changed_voters, may_drop, kept_learners, retained_voters) {
  new_retained = retained_voters;
  new_learners = kept_learners;
  new_voters = VOTERS_OF(node) ^ changed_voters;
  create_membership(may_drop)
}

/* The disk of the time when the node stored membership `other`, with or without its entries. */
inline roll_back(keeps_entries) {
  printf("%d returns with membership %d\n", node, other);
  rollback_count++;
  rolled_back = BIT(node);
  membership[node] = other;
  term[node] = membership_term[other];
  restart_with_log(keeps_entries * (log[node] & (BIT(term[node] + 1) - 1)))
}

/* The process resumes its boot, so it stays trusted, and other leaders keep its answers. */
inline lose_pending_write() {
  printf("%d restarts without its membership\n", node);
  membership[node] = stored_membership[node] - 1;
  step_down(node)
}

inline delete_replica() {
  printf("%d deletes its replica\n", node);
  restart_with_log(0)
}

#define MAY_CHANGE (MAY_CREATE && IS_ESTABLISHED)
#define REMAINING_VOTERS (VOTERS_OF(node) & ~BIT(other))
#define MAY_DEMOTE \
  (CONTAINS(VOTERS_OF(node), other) && COUNT_RANKS(REMAINING_VOTERS) >= MIN_VOTERS \
   && GUARD(planned_demotion, !CONTAINS(RETAINED, other)) \
   && GUARD(entries_on_remaining_voters, \
            2 * COUNT_RANKS(entry_acks[node] & REMAINING_VOTERS) > COUNT_RANKS(REMAINING_VOTERS)))
#define MAY_PROMOTE \
  (!CONTAINS(VOTERS_OF(node) | non_members[membership[node]], other) \
   && (COUNT_RANKS(VOTERS_OF(node)) > 2 || CONTAINS(LEARNERS, other)) \
   && phase[other] == TRUSTED && CONTAINS(membership_acks[node], other))
/* Promotes the only node that is no voter, and retains the two voters in the set `other`. */
#define JOINING (VOTERS_OF(node) == 7 -> 3 : (VOTERS_OF(node) == 11 -> 2 : VOTERS_OF(node) == 13))
#define MAY_EXCHANGE \
  (COUNT_RANKS(VOTERS_OF(node)) == 3 && COUNT_RANKS(other) == 2 && IS_SUBSET(other, VOTERS_OF(node)) \
   && non_members[membership[node]] == 0 && phase[JOINING] == TRUSTED \
   && CONTAINS(membership_acks[node], JOINING))
#define MAY_ADD_LEARNER (COUNT_RANKS(VOTERS_OF(node)) == 2 && !CONTAINS(VOTERS_OF(node), other))
#define MAY_ROLL_BACK \
  (rollback_count < MAX_ROLLBACKS && IS_SUBSET(rolled_back, BIT(node)) \
   && other < membership_count && !IS_NEWER(other, membership[node]))

active proctype group() {
  d_step {
    membership_term[0] = 1;
    voters[0] = BIT(VOTERS) - 1;
    learners[0] = (VOTERS == 2) * BIT(VOTERS);
    start_leading()
  }
  do
  :: atomic {
       select (node : 0 .. 3);
       select (other : 0 .. 15);
       if
       STEP(CONTAINS(other, node) && !LEADS && term[node] < MAX_TERM, run_election())
       STEP(phase[node] == HANDSHAKING, run_handshake())
       STEP(IS_PEER, deliver_message(node, other))
       STEP(FOLLOWS, send_append())
       STEP(FOLLOWS, send_heartbeat())
       STEP(other == 0 && MAY_CREATE && !IS_RESTATED, change_voters(0, false, LEARNERS, RETAINED))
       STEP(other == 0 && MAY_CHANGE, change_voters(0, true, 0, 0))
       STEP(IS_PEER && MAY_CHANGE && MAY_ADD_LEARNER, change_voters(0, false, BIT(other), 0))
       STEP(IS_PEER && MAY_CHANGE && (MAY_DEMOTE || MAY_PROMOTE),
            change_voters(BIT(other), false, BIT(other), 0))
       STEP(MAY_CHANGE && MAY_EXCHANGE, change_voters(BIT(JOINING), false, 0, other))
       STEP(other == 0 && CONTAINS(non_members[membership[node]], node), delete_replica())
       STEP(other == 0 && stored_membership[node] != 0, stored_membership[node] = 0)
       STEP(other == 0 && stored_membership[node] != 0, lose_pending_write())
       STEP(MAY_ROLL_BACK, roll_back(false))
       STEP(MAY_ROLL_BACK, roll_back(true))
       :: else
       fi;
       node = 0;
       other = 0
     }
  od
}
