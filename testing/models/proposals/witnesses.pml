/*
 * REJECTED; see journal/decisions/consensus/unattended-recovery.md.
 *
 * Of three replicas, one is unreachable and another has restarted. The gateways and the ledger
 * know every entry that was revealed to them, so the restarted replica trusts its disk if that has
 * them all. The witnesses are ideal here: all are reachable, and none ever restarts.
 */

#ifndef FENCING
#define FENCING false /* Once asked, witnesses ignore the leaders of earlier terms. */
#endif
#ifndef REGISTRATION
#define REGISTRATION false /* A winner leads only after the witnesses have recorded its term. */
#endif

byte revealed_entries = 1;
byte revealed_term = 1;
byte first_unfenced_term = 1;

/* With DIRECT_READS, operators read committed entries from replicas, unknown to any witness. */
#ifndef DIRECT_READS
#define PROTECTED_ENTRIES revealed_entries
#endif
#define REGISTERED_TERM (leader_log[3] != 0 -> 3 : (leader_log[2] != 0 -> 2 : 1))
#define MAY_LEAD(candidate) \
  (!REGISTRATION || term[candidate] >= first_unfenced_term && term[candidate] > REGISTERED_TERM)

#include "../recovery.pml"

inline reveal_entries() {
  d_step {
    role[self] == LEADER && (!FENCING || term[self] >= first_unfenced_term) &&
    (!REGISTRATION || term[self] == REGISTERED_TERM) &&
    IS_SUBSET(NO_OP(term[self]), committed_entries) ->
    revealed_entries = revealed_entries | committed_entries & leader_log[term[self]];
    revealed_term = MAX(revealed_term, term[self]);
    printf("%d reveals the entries %d\n", self, revealed_entries);
    check_leader_logs()
  }
}

inline recover_with_witnesses(survivor) {
  d_step {
    trust[self] == SUSPECT && trust[survivor] == TRUSTED &&
    IS_SUBSET(revealed_entries, stored_log[self]) ->
    printf("%d recovers with %d and the witnesses\n", self, survivor);
    term[self] = MAX(term[self], term[survivor]);
    term[self] = MAX(term[self], (REGISTRATION -> REGISTERED_TERM : revealed_term));
    first_unfenced_term = MAX(first_unfenced_term, term[self] + 1);
    finish_handshake();
    become_trusted(self)
  }
}

active [REPLICAS] proctype WitnessClient() {
  do
  :: reveal_entries()
  :: FOR_ANY_RANK(recover_with_witnesses)
  od
}
