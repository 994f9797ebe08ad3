/*
 * The operator's recovery of a shard whose majority has lost its disks, any number of times.
 *
 * An election is one step here, as recovery.pml justifies. Every order makes a fill, and the fills
 * of different leaders look alike, so no digest tells two logs apart. An order's ID is the number of
 * sequence gaps before it and its number among the log's orders.
 */

#include "include/common.pml"

#ifndef MAX_ORDERS
#define MAX_ORDERS 2
#endif
#ifndef MAX_ELECTIONS
#define MAX_ELECTIONS 1
#endif
#ifndef MAX_PLANS
#define MAX_PLANS 2
#endif

/* Guards. */
mtype = { ledger_resignation, settled_fill_count, settled_fill_term, discarded_tail, kept_fills,
          term_fence, unchanged_log, sequence_gap, gap_for_each_round };

/* Properties. */
hidden byte one_leader_per_term, order_id_is_unique, settled_is_kept, goal_is_unreachable;

#define REPLICAS 3
#define ALL_RANKS (BIT(REPLICAS) - 1)
#define LOG_LENGTH (MAX_ORDERS + MAX_PLANS)
#define TERMS_PER_ROUND (MAX_ELECTIONS + 2)
#define ROUND(term) ((term) / TERMS_PER_ROUND)
#define IS_MAJORITY(ranks) (2 * COUNT_RANKS(ranks) > REPLICAS)
#define self (_pid)

/* An entry is twice its term, plus 1 for a sequence gap. Entry 0 and unused entries are 0. */
#define ENTRY(rank, index) entries[(rank) * (LOG_LENGTH + 1) + (index)]
#define TERM_AT(rank, index) (ENTRY(rank, index) / 2)
#define IS_GAP(rank, index) (ENTRY(rank, index) % 2)
#define LOG_END(rank) (TERM_AT(rank, last_index[rank]) * (LOG_LENGTH + 1) + last_index[rank])
#define HOLDS(rank, leader, index) \
  (term[rank] == term[leader] && ENTRY(rank, index) == ENTRY(leader, index))

/* By rank. Replica 0 starts as the leader. */
byte entries[REPLICAS * (LOG_LENGTH + 1)];
byte last_index[REPLICAS];
byte commit_index[REPLICAS];
byte term[REPLICAS] = 1;

/* Sets of ranks. */
byte leaders = BIT(0);
byte damaged;
byte handshaking;
byte wiped_since_fence;
byte wiped_since_recovery; /* Since the fence of the last recovery that was completed. */

/* The ledger: its leader holds the first held_count fills, of which settled_count are settled. */
byte fill_term[MAX_ORDERS + 1];
byte held_count;
byte settled_count;

/* The operator's plan. A new one replaces it, as after an interruption. */
byte plan_count;
byte fence_term; /* 0 without a plan. */
byte survivor;
byte survivor_log_end;
byte kept_index;
byte fenced;

/* History. */
byte order_count;
byte election_count;
int led_terms = BIT(1);
byte revealed_term[(MAX_PLANS + 1) * (MAX_ORDERS + 1)];

hidden byte log_index, gap_count, fill_count, fill_index, highest_term;

#define REVEALED_TERM revealed_term[gap_count * (MAX_ORDERS + 1) + fill_count]

inline truncate_log(length) {
  do
  :: last_index[self] > length -> ENTRY(self, last_index[self]) = 0; last_index[self]--
  :: else -> break
  od;
  commit_index[self] = MIN(commit_index[self], last_index[self])
}

inline append_entry(entry) {
  last_index[self]++;
  ENTRY(self, last_index[self]) = entry
}

inline follow_term(member, new_term) {
  term[member] = new_term;
  leaders = leaders & ~BIT(member)
}

inline become_leader(new_term) {
  term[self] = new_term;
  printf("%d leads term %d with %d entries\n", self, term[self], last_index[self]);
  CHECK(one_leader_per_term, !CONTAINS(led_terms, term[self]));
  led_terms = led_terms | BIT(term[self]);
  leaders = leaders | BIT(self);
  damaged = damaged & ~BIT(self)
}

inline win_election(voter) {
  d_step {
    voter != self && election_count < MAX_ELECTIONS && !(damaged & (BIT(self) | BIT(voter))) &&
    LOG_END(self) >= LOG_END(voter) ->
    election_count++;
    highest_term = MAX(term[self], term[voter]);
    follow_term(voter, highest_term + 1);
    become_leader(term[voter])
  }
}

inline step_down() {
  d_step { leaders = leaders & ~BIT(self) }
}

inline propose_order() {
  d_step {
    CONTAINS(leaders, self) && order_count < MAX_ORDERS ->
    order_count++;
    append_entry(2 * term[self])
  }
}

/* Stores the first entry that differs from the leader's, or else takes its commit index. */
inline follow_leader(leader) {
  d_step {
    leader != self && CONTAINS(leaders, leader) && !CONTAINS(handshaking, self) &&
    term[leader] >= term[self] ->
    follow_term(self, term[leader]);
    log_index = 0;
    do
    :: log_index < last_index[leader] && HOLDS(self, leader, log_index + 1) -> log_index++
    :: else -> break
    od;
    truncate_log(log_index);
    if
    :: log_index < last_index[leader] -> append_entry(ENTRY(leader, log_index + 1))
    :: else ->
       commit_index[self] = MAX(commit_index[self], commit_index[leader]);
       damaged = damaged & ~BIT(self)
    fi
  }
}

/* Commits what a follower holds, and tells clients the IDs of those orders. */
inline commit_entries(follower) {
  d_step {
    follower != self && CONTAINS(leaders, self) && last_index[follower] > commit_index[self] &&
    HOLDS(follower, self, last_index[follower]) &&
    TERM_AT(self, last_index[follower]) == term[self] ->
    commit_index[self] = last_index[follower];
    printf("%d commits index %d with %d\n", self, commit_index[self], follower);
    gap_count = 0;
    fill_count = 0;
    for (log_index : 1 .. commit_index[self]) {
      if
      :: IS_GAP(self, log_index) ->
         gap_count = (HAS_GUARD(gap_for_each_round) -> ROUND(TERM_AT(self, log_index)) : gap_count + 1);
         gap_count = (HAS_GUARD(sequence_gap) -> gap_count : 0)
      :: else ->
         fill_count++;
         CHECK(order_id_is_unique, REVEALED_TERM == 0 || REVEALED_TERM == TERM_AT(self, log_index));
         REVEALED_TERM = TERM_AT(self, log_index);
         CHECK(settled_is_kept,
               fill_count > settled_count || fill_term[fill_count] == TERM_AT(self, log_index))
      fi
    }
#ifdef GOAL
    CHECK(goal_is_unreachable, gap_count < MAX_PLANS || settled_count == 0 || fill_count < 2);
#endif
    CHECK(settled_is_kept, fill_count >= settled_count)
  }
}

/* Any replica can send the ledger the fills that it knows to be committed. */
inline export_fills() {
  d_step {
    fill_count = 0;
    for (log_index : 1 .. commit_index[self]) {
      fill_count = fill_count + !IS_GAP(self, log_index);
      if
      :: fill_count > held_count -> held_count++; fill_term[held_count] = TERM_AT(self, log_index)
      :: else
      fi
    }
    skip
  }
}

inline settle_fill() {
  d_step { settled_count < held_count -> settled_count++; printf("fill %d settles\n", settled_count) }
}

/* Between two recoveries one replica keeps its disk, unless ALL_DISKS is defined. */
inline wipe_disk() {
  d_step {
#ifndef ALL_DISKS
    (wiped_since_recovery | BIT(self)) != ALL_RANKS ->
#endif
    printf("%d loses its disk\n", self);
    truncate_log(0);
    follow_term(self, 0);
    damaged = damaged | BIT(self);
    handshaking = handshaking | BIT(self);
    wiped_since_fence = wiped_since_fence | (fenced & BIT(self));
    wiped_since_recovery = wiped_since_recovery | BIT(self)
  }
}

inline find_highest_term() {
  highest_term = MAX(term[0], MAX(term[1], term[2]))
}

/* Every handshake carries a term, but only a quorum completes it. */
inline exchange_handshakes() {
  d_step {
    CONTAINS(handshaking, self) ->
    find_highest_term();
    term[self] = highest_term;
    handshaking = (IS_MAJORITY(damaged) -> handshaking : handshaking & ~BIT(self))
  }
}

inline discard_plan() {
  fence_term = 0;
  survivor = 0;
  survivor_log_end = 0;
  kept_index = 0;
  wiped_since_fence = 0;
  fenced = 0
}

/* MajorityRecovery.planShards, with this replica as the survivor. */
inline create_plan() {
  d_step {
    IS_MAJORITY(damaged) && leaders == 0 && plan_count < MAX_PLANS &&
    LOG_END(self) == MAX(LOG_END(0), MAX(LOG_END(1), LOG_END(2))) ->
    plan_count++;
    discard_plan();
    do
    :: held_count > settled_count && HAS_GUARD(ledger_resignation) ->
       fill_term[held_count] = 0;
       held_count--
    :: else -> break
    od;
    fill_count = 0;
    fill_index = 0;
    do
    :: fill_count < settled_count && fill_index < last_index[self] ->
       fill_index++;
       fill_count = fill_count + !IS_GAP(self, fill_index)
    :: else -> break
    od;
    if
    :: GUARD(settled_fill_count, fill_count == settled_count) &&
       GUARD(settled_fill_term, TERM_AT(self, fill_index) == fill_term[settled_count]) ->
       find_highest_term();
       fence_term = (ROUND(highest_term) + 1) * TERMS_PER_ROUND;
       survivor = self;
       survivor_log_end = LOG_END(self);
       kept_index = MAX(commit_index[0], MAX(commit_index[1], commit_index[2]));
       kept_index = (HAS_GUARD(kept_fills) -> MAX(kept_index, fill_index) : kept_index);
       kept_index = (HAS_GUARD(discarded_tail) -> kept_index : last_index[self]);
       printf("the plan keeps %d entries of %d\n", kept_index, self)
    :: else -> printf("the plan is refused\n")
    fi
  }
}

/* RecoveryService, step FENCE. */
inline accept_fence() {
  d_step {
    fence_term > 0 && !CONTAINS(fenced, self) ->
    fenced = fenced | BIT(self);
    handshaking = handshaking & ~BIT(self);
    if
    :: term[self] < fence_term && (HAS_GUARD(term_fence) || self == survivor) ->
       follow_term(self, fence_term)
    :: else
    fi
  }
}

/* RecoveryService, step FORCE_LEADERSHIP. */
inline force_leadership() {
  d_step {
    fenced == ALL_RANKS && survivor == self && term[self] == fence_term &&
    GUARD(unchanged_log, LOG_END(self) == survivor_log_end) ->
    handshaking = handshaking & ~BIT(self);
    truncate_log(kept_index);
    become_leader(fence_term + 1);
    append_entry(2 * term[self] + 1);
    wiped_since_recovery = wiped_since_fence;
    discard_plan()
  }
}

inline interact_with(peer) {
  if
  :: win_election(peer)
  :: follow_leader(peer)
  :: commit_entries(peer)
  fi
}

active [REPLICAS] proctype Replica() {
  do
  :: step_down()
  :: propose_order()
  :: interact_with(0)
  :: interact_with(1)
  :: interact_with(2)
  :: export_fills()
  :: settle_fill()
  :: wipe_disk()
  :: exchange_handshakes()
  :: create_plan()
  :: accept_fence()
  :: force_leadership()
  od
}
