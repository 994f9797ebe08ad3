/*
 * REJECTED; see journal/decisions/consensus/unattended-recovery.md.
 *
 * When three replicas can serve, with and without a leader that removes a stopped voter and adds
 * it again once it runs. membership.pml with MIN_VOTERS=2 checks that these changes are safe.
 *
 * Options:
 *   DEMOTION   The leader removes a stopped voter.
 *   PROMPT     No fault happens while the group could still change its voters.
 *   ONE_DEAD   Replica 2 stops for good, and the others only reboot.
 */

#include "../include/common.pml"

#ifndef DEMOTION
#define DEMOTION false
#endif
#ifndef PROMPT
#define PROMPT false
#endif
#ifndef ONE_DEAD
#define ONE_DEAD false
#endif

/* Properties. The first is checked with ONE_DEAD. The second is what plain Raft promises. */
hidden byte running_majority_serves, trusted_majority_serves;

/* Sets of replicas. */
byte voters = 7;
byte running = 7;
byte trusted = 7;

/* Tally.hasQuorum. No disk loses data. */
#define CAN_SERVE \
  (2 * COUNT_RANKS(voters & running & trusted) > COUNT_RANKS(voters) || IS_SUBSET(voters, running))
#define IS_CHANGE_DUE (DEMOTION && CAN_SERVE && voters != running)
#define MAY_FAIL (!(PROMPT && IS_CHANGE_DUE))

active [3] proctype Replica() {
  do
  :: d_step {
       if
       :: COUNT_RANKS(running) < 2
       :: COUNT_RANKS(running) >= 2 ->
          CHECK(running_majority_serves, !ONE_DEAD || CAN_SERVE);
          CHECK(trusted_majority_serves, COUNT_RANKS(running & trusted) < 2 || CAN_SERVE)
       fi
     }
  :: d_step {
       MAY_FAIL && CONTAINS(running, _pid) && (!ONE_DEAD || _pid == 2) ->
       printf("%d stops, or is cut off\n", _pid);
       running = running & ~BIT(_pid)
     }
  :: d_step {
       !ONE_DEAD && !CONTAINS(running, _pid) ->
       printf("%d returns\n", _pid);
       running = running | BIT(_pid)
     }
  :: d_step {
       MAY_FAIL && CONTAINS(trusted, _pid) && (!ONE_DEAD || running != 7) ->
       printf("%d reboots\n", _pid);
       trusted = trusted & ~BIT(_pid)
     }
  :: d_step { CAN_SERVE -> trusted = trusted | running }
  :: d_step {
       IS_CHANGE_DUE ->
       printf("the voters become %d\n", running);
       voters = running
     }
  od
}
