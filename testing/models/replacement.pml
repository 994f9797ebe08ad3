/*
 * Replacement of replica 0 while its old process still runs. recovery.pml assumes one live process
 * for each replica; this model checks that incarnation numbers make the second one harmless.
 *
 * Processes 0 and 1 are the two incarnations of replica 0, and the others are its peers. Each leader
 * appends one entry, so a log is a set of terms, and the greater set is the more up to date.
 */

#include "include/common.pml"

#ifndef REPLICAS
#define REPLICAS 3
#endif
#ifndef MAX_TERM
#define MAX_TERM 3
#endif
#ifndef CANDIDATES
#define CANDIDATES 255 /* The set of processes that may campaign. */
#endif

/* Guards. */
mtype = { incarnation_check, closed_channels, durable_incarnation, rising_incarnation,
          admission_quorum };

/* Properties. */
hidden byte one_leader_per_term, no_lost_entry, goal_is_unreachable;

#define OLD 0
#define NEW 1
#define PROCESSES (REPLICAS + 1)
#define FIRST_LEADER (PROCESSES - 1)
#define IS_PEER(process) ((process) > NEW)
#define RANK(process) (IS_PEER(process) -> (process) - 1 : 0)
#define IS_MAJORITY(ranks) (2 * COUNT_RANKS(ranks) > REPLICAS)
#define self (_pid - 1)

/* Raft, by process. Sets hold ranks. */
byte term[PROCESSES] = 1;
byte entries[PROCESSES] = BIT(1);
byte leading[PROCESSES];
byte voted[PROCESSES] = true;
byte acknowledgers[PROCESSES];
/* The votes for a candidate, by the incarnation that each voter's crash vector names. */
byte votes[2 * PROCESSES];

/* The new process starts with an empty disk. */
byte handshake_answers;
bool handshake_complete;
bool new_is_trusted;

/* What each peer knows about replica 0. */
byte file_incarnation[PROCESSES];
byte memory_incarnation[PROCESSES];
byte open_channels[PROCESSES]; /* A set of incarnations. */
byte known_boot[PROCESSES];

/* History. */
byte led_terms = BIT(1);
byte committed_entries = BIT(1);

hidden byte other;

#define HEARS(peer, process) \
  (IS_PEER(process) || known_boot[peer] == (process) && CONTAINS(open_channels[peer], process))
#define ARE_CONNECTED(left, right) \
  (IS_PEER(left) && HEARS(left, right) || IS_PEER(right) && HEARS(right, left))
#define TAKES_PART(process) ((process) != NEW || handshake_complete)
#define IS_TRUSTED(process) ((process) != NEW || new_is_trusted)
#define CAN_FOLLOW(process) \
  ((process) != self && ARE_CONNECTED(self, process) && TAKES_PART(self) && \
   term[process] >= term[self])
#define VOTES(candidate, incarnation) votes[2 * (candidate) + (incarnation)]
#define ALL_VOTES(candidate) (VOTES(candidate, OLD) | VOTES(candidate, NEW))

inline step_down() {
  leading[self] = false;
  acknowledgers[self] = 0;
  VOTES(self, OLD) = 0;
  VOTES(self, NEW) = 0
}

inline observe_term(new_term) {
  if
  :: new_term > term[self] -> term[self] = new_term; voted[self] = false; step_down()
  :: else
  fi
}

inline check_leaders() {
  for (other : 0 .. PROCESSES - 1) {
    CHECK(no_lost_entry, !leading[other] ||
          IS_SUBSET(committed_entries & (BIT(term[other]) - 1), entries[other]))
  }
  skip
}

/* Replacement.applyTo and ClusterFileResolver.reloadAddresses. */
inline record_replacement() {
  d_step {
    IS_PEER(self) ->
    printf("%d records the replacement\n", self);
    file_incarnation[self] = HAS_GUARD(durable_incarnation);
    memory_incarnation[self] = NEW
  }
}

/* An outdated cluster.toml is in place for a moment. */
inline read_outdated_file() {
  d_step { IS_PEER(self) && !HAS_GUARD(rising_incarnation) -> memory_incarnation[self] = OLD }
}

/* The peer stays trusted, which permits more than a suspect one may do. */
inline restart_peer() {
  d_step {
    IS_PEER(self) ->
    printf("%d restarts\n", self);
    memory_incarnation[self] = file_incarnation[self];
    open_channels[self] = 0;
    voted[self] = true;
    step_down()
  }
}

/* NodePort.admitIncarnations and PeerChannels.addChannel. */
inline open_channel(process) {
  d_step {
    IS_PEER(self) && GUARD(incarnation_check, memory_incarnation[self] == process) ->
    open_channels[self] = BIT(process) | (HAS_GUARD(closed_channels) -> 0 : open_channels[self])
  }
}

/* Handshaker.onHandshake: either live process can supersede the other. */
inline learn_boot_id(process) {
  d_step {
    IS_PEER(self) && CONTAINS(open_channels[self], process) && known_boot[self] != process ->
    printf("%d takes process %d for replica 0\n", self, process);
    known_boot[self] = process;
    acknowledgers[self] = acknowledgers[self] & ~BIT(0)
  }
}

inline collect_answer(peer) {
  d_step {
    self == NEW && !handshake_complete && IS_PEER(peer) && HEARS(peer, NEW) ->
    term[self] = MAX(term[self], term[peer]);
    handshake_answers = handshake_answers | BIT(RANK(peer));
    handshake_complete = GUARD(admission_quorum, IS_MAJORITY(handshake_answers));
    handshake_answers = (handshake_complete -> 0 : handshake_answers)
  }
}

inline start_election() {
  d_step {
    CONTAINS(CANDIDATES, self) && TAKES_PART(self) && IS_TRUSTED(self) && term[self] < MAX_TERM ->
    observe_term(term[self] + 1);
    voted[self] = true;
    VOTES(self, known_boot[self]) = BIT(RANK(self))
  }
}

inline grant_vote(candidate) {
  d_step {
    ALL_VOTES(candidate) && CAN_FOLLOW(candidate) && IS_TRUSTED(self) &&
    (term[candidate] > term[self] || !voted[self]) && entries[candidate] >= entries[self] ->
    printf("%d votes for %d in term %d\n", self, candidate, term[candidate]);
    observe_term(term[candidate]);
    voted[self] = true;
    VOTES(candidate, known_boot[self]) = VOTES(candidate, known_boot[self]) | BIT(RANK(self))
  }
}

/* Tally.hasQuorum: a vote of replica 0 counts only with those that name its process. */
inline lead_on_quorum() {
  d_step {
    IS_MAJORITY(VOTES(self, OLD)) || IS_MAJORITY(VOTES(self, NEW)) ||
    IS_MAJORITY(ALL_VOTES(self) & ~BIT(0)) ->
    printf("%d leads term %d\n", self, term[self]);
    CHECK(one_leader_per_term, !CONTAINS(led_terms, term[self]));
#ifdef GOAL
    CHECK(goal_is_unreachable, self != NEW);
#endif
    led_terms = led_terms | BIT(term[self]);
    step_down();
    leading[self] = true;
    entries[self] = entries[self] | BIT(term[self]);
    acknowledgers[self] = BIT(RANK(self));
    check_leaders()
  }
}

inline copy_log(leader) {
  d_step {
    leading[leader] && CAN_FOLLOW(leader) ->
    printf("%d copies the log of %d in term %d\n", self, leader, term[leader]);
    observe_term(term[leader]);
    step_down();
    entries[self] = entries[leader];
    new_is_trusted = new_is_trusted || self == NEW;
    acknowledgers[leader] = acknowledgers[leader] | BIT(RANK(self));
    if
    :: IS_MAJORITY(acknowledgers[leader]) || CONTAINS(committed_entries, term[leader]) ->
       committed_entries = committed_entries | BIT(term[leader]);
       acknowledgers[leader] = 0;
       check_leaders()
    :: else
    fi
  }
}

inline receive_from(process) {
  if
  :: collect_answer(process)
  :: grant_vote(process)
  :: copy_log(process)
  fi
}

proctype Process() {
  do
  :: record_replacement()
  :: read_outdated_file()
  :: restart_peer()
  :: open_channel(OLD)
  :: open_channel(NEW)
  :: learn_boot_id(OLD)
  :: learn_boot_id(NEW)
  :: start_election()
  :: lead_on_quorum()
  :: receive_from(0)
  :: receive_from(1)
  :: receive_from(2)
  :: receive_from(3)
#if REPLICAS == 5
  :: receive_from(4)
  :: receive_from(5)
#endif
  od
}

init {
  atomic {
    term[NEW] = 0;
    entries[NEW] = 0;
    known_boot[NEW] = NEW;
    leading[FIRST_LEADER] = true;
    do
    :: _nr_pr <= PROCESSES -> run Process()
    :: else -> break
    od
  }
}
