/*
 * Ordered boots, newly formatted disks, and restarts that resume on a current disk.
 *
 * Node 0 runs BootRegistry's two rounds answer by answer, on one or two machines. The handshakes of
 * the other nodes and all elections are single steps; recovery.pml checks their interleavings.
 * Only node 0's entry of the boot vector is stored. Process NODES is its second machine.
 */

#include "include/common.pml"

#ifndef VOTERS
#define VOTERS 3
#endif
#ifndef MOVE
#define MOVE false /* The first leader promotes learner 3, and then removes voter 1. */
#endif
#ifndef FORMAT
#define FORMAT false /* The group starts on formatted disks, and lost disks are formatted again. */
#endif
#ifndef OPERATOR
#define OPERATOR false /* With FORMAT: the operator trusts every replica that accepts it. */
#endif
#ifndef RESUME
#define RESUME true /* A trusted replica may restart under its stored boot ID. */
#endif
#ifndef SNAPSHOTS
#define SNAPSHOTS false /* Any number of the other nodes may lose only their snapshots. */
#endif
#ifndef MACHINES
#define MACHINES 2
#endif
#ifndef MAX_STARTS
#define MAX_STARTS 1 /* New boots of node 0; at most 3. */
#endif
#ifndef MAX_PEER_STARTS
#define MAX_PEER_STARTS 2
#endif
#ifndef MAX_DATA_LOSSES
#define MAX_DATA_LOSSES (VOTERS / 2)
#endif

/* Guards. */
mtype = {
  reservation, announcement_quorum, stored_boots, boots_in_votes, boots_in_handshakes,
  boots_in_memberships, current_disk, formatted_is_damaged,
  every_voter, group_creation, covered_log, every_lost_log
};

/* -DGOAL=name asserts that an event never happens. The violation shows that the model has it. */
mtype = { later_process_leads, resumed_replica_leads, new_group_commits, damaged_majority_elects };
#ifndef GOAL
#define GOAL nothing
#endif

/* Properties. */
hidden byte one_leader_per_term, no_lost_entry, only_boot_survives, new_group_is_intact;
hidden byte goal_is_unreachable;

#define NODES (VOTERS + MOVE)
#define PROCESSES (NODES + 1)
#define NODE(process) ((process) % NODES)
#define NOBODY 255
#define UNKNOWN_COUNT 255

/* A boot ID is a number and a nonce. The first boot has ID 0. */
#define NEXT_BOOT_ID(highest_id, nonce) (((highest_id) / 4 + 1) * 4 + (nonce))
#define MAX_BOOT_ID (4 * MAX_STARTS + 3)

#define VOTER_SET(version) ((version) == 0 -> BIT(VOTERS) - 1 : ((version) == 1 -> 15 : 13))
/* Membership.getRetainedIds. */
#define RETAINED_VOTERS 5
#define IS_MAJORITY(nodes, version) \
  (2 * COUNT_RANKS((nodes) & VOTER_SET(version)) > COUNT_RANKS(VOTER_SET(version)) \
   || ((version) == 1 && IS_SUBSET(RETAINED_VOTERS, (nodes))))

/* Phases. */
#define DOWN 0
#define RESERVING 1
#define ANNOUNCING 2 /* Also the whole handshake of another node. */
#define ADMITTED 3

/* Trust, and the disks on which a replica starts. */
#define TRUSTED 0
#define SUSPECT 1
#define DAMAGED 2
#define FORMATTED 3

/* Storage, by process. A log is the count of its entries: term 1 has a no-op and a command. */
byte term[PROCESSES];
byte entry_count[PROCESSES];
byte version[PROCESSES];
byte reserved_id[PROCESSES];
byte announced_id[PROCESSES];

/* Memory, by process. */
byte phase[PROCESSES];
byte trust[PROCESSES];
byte boot_id[PROCESSES];
byte lost_entry_count[PROCESSES] = UNKNOWN_COUNT; /* LostLog.end. */
byte answered_nodes[PROCESSES];
byte trusted_nodes[PROCESSES];

/* The leader of term 1, and the nodes that have acknowledged its log and membership. */
byte leader = NOBODY;
byte acknowledged_nodes;

/* History. */
byte won_terms;
byte committed_count;
byte next_leader_count = NOBODY; /* The entry_count of the winner of term 2. */
byte lossy_processes;
byte last_machine;
byte used_nonces;
byte sent_reserved_id; /* The handshakes of dead boots stay deliverable. */
byte sent_announced_id;
byte start_count;
byte peer_start_count;
byte has_resumed;

hidden byte member, nodes, trusted, damaged_count, highest_id, is_valid, has_quorum;
hidden byte longest_count, covered_count, has_uncovered_log;

#define self (_pid % PROCESSES)
#define IS_NODE_0(process) (NODE(process) == 0)
#define OTHER_MACHINE (NODES - self)
#define LOSSY_NODES(processes) (((processes) | (processes) >> NODES) & (BIT(NODES) - 1))
#define MAY_LOSE_DATA (COUNT_RANKS(LOSSY_NODES(lossy_processes | BIT(self))) <= MAX_DATA_LOSSES)
#define IS_CURRENT(process, known_id) (!IS_NODE_0(process) || boot_id[process] >= (known_id))

inline clear_answers(process) {
  answered_nodes[process] = 0;
  trusted_nodes[process] = 0
}

inline resign(process) {
  acknowledged_nodes = (leader == process -> 0 : acknowledged_nodes);
  leader = (leader == process -> NOBODY : leader)
}

/* BootRegistry.mergeVector. The new boot of a superseded process is start_boot on its kept disk. */
inline merge_boots(process, new_reserved_id, new_announced_id) {
  if
  :: process == leader && new_announced_id > announced_id[process] ->
     acknowledged_nodes = acknowledged_nodes & ~1
  :: else
  fi;
  reserved_id[process] = MAX(reserved_id[process], new_reserved_id);
  announced_id[process] = MAX(announced_id[process], new_announced_id);
  if
  :: phase[process] >= ANNOUNCING && !IS_CURRENT(process, announced_id[process]) ->
     printf("%d is superseded\n", process);
     CHECK(only_boot_survives, MACHINES > 1);
     phase[process] = DOWN;
     clear_answers(process);
     resign(process)
  :: else
  fi
}

inline receive_handshake(receiver, sender) {
  if
  :: term[sender] > term[receiver] -> term[receiver] = term[sender]; resign(receiver)
  :: else
  fi;
  if
  :: version[sender] > version[receiver] -> version[receiver] = version[sender]; clear_answers(receiver)
  :: else
  fi;
  merge_boots(receiver, reserved_id[sender], announced_id[sender])
}

/* ---- Starts ---- */

inline lose_data(disk) {
  lost_entry_count[self] = UNKNOWN_COUNT;
  term[self] = (disk == SUSPECT && !FORMAT);
  entry_count[self] = term[self];
  version[self] = 0;
  reserved_id[self] = 0;
  announced_id[self] = 0
}

inline draw_boot_id(nonce) {
  boot_id[self] = NEXT_BOOT_ID(reserved_id[self], nonce);
  reserved_id[self] = boot_id[self];
  sent_reserved_id = MAX(sent_reserved_id, boot_id[self]);
  clear_answers(self)
}

#define MAY_START(nonce) \
  (IS_NODE_0(self) -> start_count < MAX_STARTS && nonce < MAX_STARTS && \
                      !CONTAINS(used_nonces, nonce) && (self == 0 || MACHINES > 1) \
                    : peer_start_count < MAX_PEER_STARTS && nonce == 0)

/* A disk is old once the node has started on its other machine. disk is TRUSTED for a kept one. */
inline start_boot(disk, nonce) {
  d_step {
    MAY_START(nonce) && (disk == TRUSTED || disk == DAMAGED || (disk == FORMATTED) == FORMAT) &&
    (disk == TRUSTED && (!IS_NODE_0(self) || last_machine == self) || MAY_LOSE_DATA) ->
    printf("%d starts on disk %d\n", self, disk);
    resign(self);
    clear_answers(self);
    if
    :: disk != TRUSTED ->
       lose_data(disk);
       lossy_processes = lossy_processes | BIT(self);
       trust[self] = (disk == FORMATTED && !HAS_GUARD(formatted_is_damaged) -> SUSPECT : disk)
    :: else -> trust[self] = MAX(trust[self], SUSPECT)
    fi;
    if
    :: IS_NODE_0(self) ->
       lossy_processes = lossy_processes | (last_machine != self) << self |
         (phase[OTHER_MACHINE] != DOWN && trust[OTHER_MACHINE] != TRUSTED) << OTHER_MACHINE;
       last_machine = self;
       start_count++;
       used_nonces = used_nonces | BIT(nonce);
       phase[self] = RESERVING;
       draw_boot_id(nonce)
    :: else ->
       peer_start_count++;
       phase[self] = ANNOUNCING;
       reserved_id[self] = reserved_id[self] * HAS_GUARD(stored_boots);
       announced_id[self] = announced_id[self] * HAS_GUARD(stored_boots)
    fi
  }
}

inline start_on_any_disk(nonce) {
  if
  :: start_boot(TRUSTED, nonce)
  :: start_boot(SUSPECT, nonce)
  :: start_boot(DAMAGED, nonce)
  :: start_boot(FORMATTED, nonce)
  fi
}

/* The machine's memory shows that the disk is current, even if the node has since run elsewhere. */
inline resume_boot() {
  d_step {
    RESUME && phase[self] == ADMITTED && trust[self] == TRUSTED ->
    printf("%d resumes\n", self);
    resign(self);
    has_resumed = has_resumed | (GOAL == resumed_replica_leads) << self;
    if
    :: !HAS_GUARD(current_disk) -> lose_data(SUSPECT)
    :: !HAS_GUARD(stored_boots) && !IS_NODE_0(self) -> reserved_id[self] = 0; announced_id[self] = 0
    :: else
    fi
  }
}

/* The hard state is intact, and only a peer can use the log. */
inline lose_snapshot() {
  d_step {
    SNAPSHOTS && !IS_NODE_0(self) && peer_start_count < MAX_PEER_STARTS && trust[self] < DAMAGED ->
    printf("%d starts without its snapshot\n", self);
    peer_start_count++;
    resign(self);
    lost_entry_count[self] = entry_count[self];
    entry_count[self] = 0;
    trust[self] = DAMAGED;
    phase[self] = ANNOUNCING
  }
}

/* LocalState.appendOrphanedEntries, one entry at a time. */
inline append_orphaned_entry(sender) {
  d_step {
    SNAPSHOTS && sender < PROCESSES && phase[self] != DOWN && trust[self] < DAMAGED && leader != self &&
    lost_entry_count[sender % PROCESSES] != UNKNOWN_COUNT &&
    lost_entry_count[sender % PROCESSES] > entry_count[self] ->
    printf("%d appends an orphaned entry of %d\n", self, sender);
    term[self] = MAX(term[self], term[sender]);
    entry_count[self]++
  }
}

/* ---- Handshakes ---- */

inline deliver_handshake(sender) {
  d_step {
    sender < PROCESSES && NODE(sender) != NODE(self) && phase[self] != DOWN &&
    phase[sender % PROCESSES] != DOWN ->
    receive_handshake(self, sender)
  }
}

/* Node 0 takes an answer in either round. A formatted disk of another node takes one of term 0. */
inline collect_answer(peer) {
  d_step {
    peer < PROCESSES && NODE(peer) != NODE(self) && phase[peer % PROCESSES] != DOWN &&
    (phase[self] == RESERVING || phase[self] == ANNOUNCING) &&
    (IS_NODE_0(self) || trust[self] == FORMATTED && term[self] == 0) ->
    printf("%d answers %d\n", peer, self);
    receive_handshake(peer, self);
    receive_handshake(self, peer);
    if
    :: phase[self] != DOWN ->
       answered_nodes[self] = answered_nodes[self] | BIT(NODE(peer));
       trusted_nodes[self] = trusted_nodes[self] | (trust[peer] == TRUSTED) << NODE(peer)
    :: else
    fi
  }
}

#define IS_UNANIMOUS(nodes, version) IS_SUBSET(VOTER_SET(version), nodes)
#define HAS_ROUND_QUORUM \
  (IS_MAJORITY(trusted_nodes[self], version[self]) || \
   IS_UNANIMOUS(answered_nodes[self] | 1, version[self]))

/* Handshaker.advanceHandshake. No search has a damaged majority that includes node 0. */
inline advance_round() {
  if
  :: d_step {
       phase[self] == RESERVING && HAS_ROUND_QUORUM && reserved_id[self] > boot_id[self] &&
       NEXT_BOOT_ID(reserved_id[self], 0) < MAX_BOOT_ID ->
       draw_boot_id(boot_id[self] % 4)
     }
  :: d_step {
       phase[self] == RESERVING && reserved_id[self] == boot_id[self] &&
       GUARD(reservation, HAS_ROUND_QUORUM) ->
       printf("%d announces boot %d\n", self, boot_id[self]);
       phase[self] = ANNOUNCING;
       announced_id[self] = boot_id[self];
       sent_announced_id = MAX(sent_announced_id, boot_id[self]);
       clear_answers(self)
     }
  :: d_step {
       IS_NODE_0(self) && phase[self] == ANNOUNCING && GUARD(announcement_quorum, HAS_ROUND_QUORUM) &&
       !(trust[self] == FORMATTED && term[self] == 0) ->
       printf("%d is admitted\n", self);
       phase[self] = ADMITTED;
       clear_answers(self)
     }
  :: d_step {
       phase[self] == ANNOUNCING && trust[self] == FORMATTED && term[self] == 0 &&
       (HAS_GUARD(every_voter) -> IS_UNANIMOUS(answered_nodes[self] | BIT(NODE(self)), 0)
                                : answered_nodes[self] != 0) ->
       printf("%d creates the group\n", self);
       trust[self] = SUSPECT;
       clear_answers(self)
     }
  fi
}

/* Tally.hasQuorum for a set of processes, which includes self. Sets has_quorum and highest_id. */
inline evaluate_quorum(processes, min_phase, uses_boots) {
  nodes = 0;
  trusted = 0;
  damaged_count = 0;
  highest_id = announced_id[self];
  is_valid = CONTAINS(processes, self) && !(CONTAINS(processes, 0) && CONTAINS(processes, NODES));
  for (member : 0 .. NODES) {
    if
    :: CONTAINS(processes, member) ->
       is_valid = is_valid && phase[member] >= min_phase && version[member] == version[self];
       nodes = nodes | BIT(NODE(member));
       trusted = trusted | (trust[member] == TRUSTED) << NODE(member);
       damaged_count = damaged_count + (trust[member] >= DAMAGED);
       highest_id = (uses_boots -> MAX(highest_id, announced_id[member]) : highest_id)
    :: else
    fi
  }
  longest_count = 0;
  covered_count = 0;
  has_uncovered_log = false;
  for (member : 0 .. NODES) {
    longest_count = MAX(longest_count,
      (CONTAINS(processes, member) && trust[member] < DAMAGED -> entry_count[member] + 1 : 0))
  }
  for (member : 0 .. NODES) {
    covered_count = covered_count +
      (CONTAINS(processes, member) && lost_entry_count[member] != UNKNOWN_COUNT &&
       GUARD(covered_log, lost_entry_count[member] < longest_count));
    has_uncovered_log = has_uncovered_log ||
      CONTAINS(processes, member) && lost_entry_count[member] != UNKNOWN_COUNT &&
      !GUARD(covered_log, lost_entry_count[member] < longest_count)
  }
  has_quorum = is_valid &&
    (!CONTAINS(processes, 0) || IS_CURRENT(0, highest_id)) &&
    (!CONTAINS(processes, NODES) || IS_CURRENT(NODES, highest_id)) &&
    (IS_MAJORITY(trusted, version[self]) ||
     IS_UNANIMOUS(nodes, version[self]) && 2 * (damaged_count - covered_count) <= VOTERS &&
     GUARD(every_lost_log, !has_uncovered_log))
}

inline finish_peer_handshake(processes) {
  evaluate_quorum(processes, ANNOUNCING, HAS_GUARD(boots_in_handshakes));
  if
  :: has_quorum ->
     printf("%d finishes its handshake with processes %d\n", self, processes);
     for (member : 0 .. NODES) {
       if
       :: CONTAINS(processes, member) && HAS_GUARD(boots_in_handshakes) ->
          receive_handshake(self, member)
       :: CONTAINS(processes, member) && !HAS_GUARD(boots_in_handshakes) ->
          term[self] = MAX(term[self], term[member])
       :: else
       fi
     }
     phase[self] = ADMITTED;
     clear_answers(self)
  :: else
  fi
}

/* ---- Elections and replication ---- */

inline become_trusted(process) {
  trust[process] = TRUSTED;
  lost_entry_count[process] = UNKNOWN_COUNT;
  lossy_processes = lossy_processes & ~BIT(process)
}

/* With is_won false, only the pre-vote succeeds. */
inline run_election(processes, is_won) {
  evaluate_quorum(processes, ADMITTED, HAS_GUARD(boots_in_votes));
  for (member : 0 .. NODES) {
    has_quorum = has_quorum && (!CONTAINS(processes, member) ||
                                term[member] <= term[self] && entry_count[member] <= entry_count[self])
  }
  if
  :: has_quorum ->
     printf("%d campaigns in term %d among processes %d\n", self, term[self] + 1, processes);
     for (member : 0 .. NODES) {
       CHECK(new_group_is_intact, OPERATOR || trust[member] != FORMATTED || CONTAINS(lossy_processes, member))
     }
     term[self]++;
     resign(self)
  :: else
  fi;
  if
  :: has_quorum && is_won ->
     CHECK(one_leader_per_term, !CONTAINS(won_terms, term[self]));
     CHECK(goal_is_unreachable, !(GOAL == later_process_leads && self == NODES) &&
                                !(GOAL == damaged_majority_elects && 2 * damaged_count > VOTERS) &&
                                !CONTAINS(has_resumed, self));
     won_terms = won_terms | BIT(term[self]);
     for (member : 0 .. NODES) {
       if
       :: CONTAINS(processes, member) -> term[member] = term[self]; resign(member)
       :: else
       fi
     }
     announced_id[self] = highest_id;
     reserved_id[self] = MAX(reserved_id[self], highest_id);
     become_trusted(self);
     if
     :: term[self] == 1 -> leader = self; entry_count[self] = 1; acknowledged_nodes = BIT(NODE(self))
     :: else -> next_leader_count = entry_count[self]
     fi
  :: else
  fi
}

/* The follower takes the leader's log and membership, and acknowledges both. */
inline follow_leader() {
  d_step {
    leader != NOBODY && NODE(leader) != NODE(self) && phase[self] == ADMITTED && term[self] <= 1 &&
    IS_CURRENT(leader, announced_id[self]) &&
    (!IS_NODE_0(self) || boot_id[self] == announced_id[leader]) ->
    printf("%d follows %d\n", self, leader);
    term[self] = 1;
    entry_count[self] = entry_count[leader];
    become_trusted(self);
    if
    :: version[self] < version[leader] && HAS_GUARD(boots_in_memberships) ->
       merge_boots(self, reserved_id[leader], announced_id[leader])
    :: else
    fi;
    if
    :: version[leader] > 0 && !CONTAINS(acknowledged_nodes, NODE(self)) ->
       merge_boots(leader, reserved_id[self], announced_id[self])
    :: else
    fi;
    version[self] = version[leader];
    acknowledged_nodes = acknowledged_nodes | BIT(NODE(self));
    if
    :: IS_MAJORITY(acknowledged_nodes, version[leader]) ->
       committed_count = entry_count[leader];
       CHECK(goal_is_unreachable, GOAL != new_group_commits)
    :: else
    fi
  }
}

inline lead_group() {
  if
  :: d_step {
       leader == self && entry_count[self] == 1 ->
       entry_count[self] = 2;
       acknowledged_nodes = BIT(NODE(self))
     }
  :: d_step {
       MOVE && leader == self && self != 1 && version[self] < 2 &&
       IS_MAJORITY(acknowledged_nodes, version[self]) ->
       printf("%d changes the voters\n", self);
       version[self]++;
       acknowledged_nodes = BIT(NODE(self))
     }
  fi
}

#define FOR_ANY_PROCESS(step) \
  if :: step(0) :: step(1) :: step(2) :: step(3) :: step(4) :: step(5) fi

proctype Replica() {
  byte processes;
  do
  :: atomic {
       if
       :: start_on_any_disk(0)
       :: start_on_any_disk(1)
       :: start_on_any_disk(2)
       :: resume_boot()
       :: lose_snapshot()
       :: FOR_ANY_PROCESS(append_orphaned_entry)
       :: FOR_ANY_PROCESS(deliver_handshake)
       :: d_step { !IS_NODE_0(self) -> merge_boots(self, sent_reserved_id, 0) }
       :: d_step { !IS_NODE_0(self) -> merge_boots(self, sent_announced_id, sent_announced_id) }
       :: FOR_ANY_PROCESS(collect_answer)
       :: advance_round()
       :: !IS_NODE_0(self) && phase[self] == ANNOUNCING &&
          GUARD(group_creation, trust[self] != FORMATTED || term[self] > 0) ->
          select(processes : 1 .. BIT(PROCESSES) - 1);
          skip;
          d_step { finish_peer_handshake(processes) }
       :: phase[self] == ADMITTED && term[self] < 2 && CONTAINS(VOTER_SET(version[self]), NODE(self)) ->
          select(processes : 1 .. BIT(PROCESSES) - 1);
          skip;
          if
          :: d_step { run_election(processes, true) }
          :: d_step { FORMAT -> run_election(processes, false) }
          fi
       :: d_step {
            OPERATOR && trust[self] == SUSPECT && phase[self] >= ANNOUNCING ->
            printf("the operator trusts %d\n", self);
            become_trusted(self);
            phase[self] = ADMITTED;
            clear_answers(self)
          }
       :: follow_leader()
       :: lead_group()
       fi;
       d_step { processes = 0; CHECK(no_lost_entry, next_leader_count >= committed_count) }
     }
  od
}

init {
  byte process;
  atomic {
    for (process : 0 .. NODES) {
      term[process] = !FORMAT;
      entry_count[process] = !FORMAT;
      trust[process] = (FORMAT && process < NODES -> FORMATTED : TRUSTED);
      phase[process] = (process == NODES -> DOWN : (FORMAT -> ANNOUNCING : ADMITTED));
      run Replica()
    }
    if
    :: FORMAT
    :: !FORMAT ->
       if :: leader = 0 :: leader = 2 fi;
       acknowledged_nodes = BIT(leader);
       won_terms = BIT(1);
       committed_count = 1
    fi
  }
}
