/*
 * REJECTED; see journal/decisions/consensus/unattended-recovery.md.
 *
 * Of three replicas, one that has lost contact with a peer promises the third, the holder, to form
 * no quorum with that peer. The holder then takes part in all that the promising boot decides, so
 * the next boot can recover from the holder alone. Only first boots make promises in this model.
 */

#define NO_PROMISE 3

/* By the rank of the promising replica. */
byte excluded_rank[3] = NO_PROMISE;
byte entries_before_promise[3];
byte holder_boot_id[3];

#define EXCLUDES(member, boot, peer) (boot == 1 && excluded_rank[member] == peer)
#define MAY_VOTE(voter, candidate) \
  (!EXCLUDES(voter, BOOT_ID(voter), candidate) && !EXCLUDES(candidate, BOOT_ID(candidate), voter))
#define LEADER_BOOT_ID(leader_term) leader_vector[leader_term].boot_id[leader_rank[leader_term]]
#define MAY_RECEIVE(follower, leader_term, entries) \
  (!EXCLUDES(follower, BOOT_ID(follower), leader_rank[leader_term]) && \
   (!EXCLUDES(leader_rank[leader_term], LEADER_BOOT_ID(leader_term), follower) || \
    IS_SUBSET(entries, entries_before_promise[leader_rank[leader_term]])))

#include "../recovery.pml"

#define THIRD_RANK(member, peer) (3 - member - peer)
#define LOG_IN_MEMORY(member) \
  (role[member] == LEADER -> leader_log[term[member]] : stored_log[member])

inline make_promise(holder) {
  d_step {
    holder != self && BOOT_ID(self) == 1 && excluded_rank[self] == NO_PROMISE &&
    role[self] != CANDIDATE && trust[holder] == TRUSTED && term[holder] >= term[self] &&
    LOG_IN_MEMORY(holder) >= LOG_IN_MEMORY(self) ->
    printf("%d promises %d to exclude the third replica\n", self, holder);
    excluded_rank[self] = THIRD_RANK(self, holder);
    entries_before_promise[self] = APPENDED_ENTRIES;
    holder_boot_id[self] = BOOT_ID(holder)
  }
}

/* The holder forgets the promise first, so this needs both. */
inline withdraw_promise() {
  d_step {
    BOOT_ID(self) == 1 && excluded_rank[self] != NO_PROMISE ->
    printf("%d withdraws its promise\n", self);
    excluded_rank[self] = NO_PROMISE;
    entries_before_promise[self] = 0;
    holder_boot_id[self] = 0
  }
}

/* A boot in between needed the holder for its handshake, unless an operator trusted it. */
inline recover_from_holder(holder) {
  d_step {
    role[self] == HANDSHAKE && excluded_rank[self] != NO_PROMISE &&
    holder == THIRD_RANK(self, excluded_rank[self]) && holder_boot_id[self] == BOOT_ID(holder) &&
    vector[holder].boot_id[self] == 1 ->
    printf("%d recovers from %d alone\n", self, holder);
    vector[holder].boot_id[self] = BOOT_ID(self);
    term[self] = MAX(term[self], term[holder]);
    stored_log[self] = MAX(stored_log[self], LOG_IN_MEMORY(holder));
    finish_handshake();
    become_trusted(self)
  }
}

active [REPLICAS] proctype Promiser() {
  do
  :: FOR_ANY_RANK(make_promise)
  :: withdraw_promise()
  :: FOR_ANY_RANK(recover_from_holder)
  od
}
