/*
 * Two processes of one node, of which one is to exit: ProcessArbiter. Process 1 has the higher ID.
 *
 * Each group counts either process, may change that at any time, and runs on its own thread. A
 * process that has accepted a dismissal still takes steps, as its other threads do. Any dismissal
 * that was ever sent stays deliverable, which includes those that RivalDetector would find void.
 */

#include "include/common.pml"

#define GROUPS 2

/* Guards. */
mtype = { higher_process_stays, exiting_is_silent, lower_process_yields };

/* Properties. */
hidden byte one_process_remains, one_process_exits;

byte counted_process[GROUPS];
byte has_dismissed[2];
byte is_exiting[2];
byte ignoring_processes;

#define self _pid
#define rival (1 - _pid)
#define OVERRULES (HAS_GUARD(higher_process_stays) && has_dismissed[self] && self == 1)
#define IGNORES (OVERRULES || !HAS_GUARD(lower_process_yields) && has_dismissed[self])

inline run_group(group) {
  if
  :: counted_process[group] = self
  :: d_step {
       counted_process[group] == self && GUARD(exiting_is_silent, !is_exiting[self]) ->
       printf("%d dismisses %d\n", self, rival);
       has_dismissed[self] = true
     }
  fi
}

active [2] proctype Process() {
  do
  :: run_group(0)
  :: run_group(1)
  :: d_step {
       has_dismissed[rival] && !IGNORES ->
       printf("%d exits\n", self);
       is_exiting[self] = true;
       CHECK(one_process_remains, !is_exiting[rival])
     }
  :: d_step {
       has_dismissed[rival] && IGNORES ->
       printf("%d ignores its dismissal\n", self);
       ignoring_processes = ignoring_processes | BIT(self);
       CHECK(one_process_exits, ignoring_processes != 3)
     }
  od
}
