/*
 * Handshaker's exchange of boot IDs, message by message. Each pair of replicas runs it by itself,
 * so two replicas stand for a group of any size. recovery.pml builds on the first two properties.
 *
 * IDs count up from 1 so that the properties can compare ages. Replicas only test for equality.
 */

#include "include/common.pml"

#ifndef MAX_RESTARTS
#define MAX_RESTARTS 2
#endif
#ifndef SLOTS
#define SLOTS 2 /* Distinct messages in transit to each replica; 2 or 3. */
#endif

/* Guards. */
mtype = { superseded_boot_id, receiver_boot_id, challenge_unknown_boot };

/* Properties. */
hidden byte known_boot_only_rises, known_boot_overlaps, handshake_completes;

typedef Handshake {
  byte sender_id; /* 0 in an empty slot. */
  byte receiver_id;
  byte superseded_id;
  byte attested_id; /* The receiver's boot in the sender's crash vector. */
  byte reply_requested
};

/* By rank. */
byte boot_id[2] = 1;
byte known_id[2];
byte confirmed[2];
byte peer_id_at_start[2] = 1; /* History. */

/* Sending overwrites a slot, which is loss. Delivery leaves the message, which is duplication. */
Handshake network[2 * SLOTS];

hidden byte was_known, is_new_boot, round_index;

#define self (_pid)
#define PEER(rank) (1 - (rank))
#define MESSAGE_TO(rank, slot) network[(rank) * SLOTS + (slot)]
#define KNOW_EACH_OTHER (known_id[0] == boot_id[1] && known_id[1] == boot_id[0])

inline send_handshake(rank, slot, receiver, superseded, requests_reply) {
  MESSAGE_TO(PEER(rank), slot).sender_id = boot_id[rank];
  MESSAGE_TO(PEER(rank), slot).receiver_id = receiver;
  MESSAGE_TO(PEER(rank), slot).superseded_id = superseded;
  MESSAGE_TO(PEER(rank), slot).attested_id = known_id[rank];
  MESSAGE_TO(PEER(rank), slot).reply_requested = requests_reply
}

/* Handshaker.onHandshake. */
inline receive_handshake(rank, input_slot, reply_slot) {
  printf("%d in boot %d hears boot %d\n", rank, boot_id[rank],
         MESSAGE_TO(rank, input_slot).sender_id);
  was_known = MESSAGE_TO(rank, input_slot).sender_id == known_id[rank];
  is_new_boot = !was_known &&
    GUARD(receiver_boot_id, MESSAGE_TO(rank, input_slot).receiver_id == boot_id[rank]) &&
    GUARD(superseded_boot_id, MESSAGE_TO(rank, input_slot).superseded_id == known_id[rank]);
  if
  :: is_new_boot ->
     CHECK(known_boot_only_rises, MESSAGE_TO(rank, input_slot).sender_id > known_id[rank]);
     CHECK(known_boot_overlaps, MESSAGE_TO(rank, input_slot).sender_id >= peer_id_at_start[rank]);
     known_id[rank] = MESSAGE_TO(rank, input_slot).sender_id;
     confirmed[rank] = false
  :: else
  fi;
  confirmed[rank] = confirmed[rank] ||
    (was_known || is_new_boot) && MESSAGE_TO(rank, input_slot).attested_id == boot_id[rank];
  if
  :: MESSAGE_TO(rank, input_slot).reply_requested || !was_known ->
     send_handshake(rank, reply_slot, MESSAGE_TO(rank, input_slot).sender_id,
                    MESSAGE_TO(rank, input_slot).attested_id,
                    !was_known && !is_new_boot && HAS_GUARD(challenge_unknown_boot))
  :: else
  fi
}

inline deliver_handshake(input_slot) {
  if
  :: d_step { MESSAGE_TO(self, input_slot).sender_id -> receive_handshake(self, input_slot, 0) }
  :: d_step { MESSAGE_TO(self, input_slot).sender_id -> receive_handshake(self, input_slot, 1) }
#if SLOTS > 2
  :: d_step { MESSAGE_TO(self, input_slot).sender_id -> receive_handshake(self, input_slot, 2) }
#endif
  fi
}

/* Handshaker.sendUnsolicited: a retransmission, or the news of a third replica's boot. */
inline send_unsolicited(slot) {
  if
  :: d_step { send_handshake(self, slot, known_id[self], 0, true) }
  :: d_step { send_handshake(self, slot, known_id[self], 0, false) }
  fi
}

inline restart_replica() {
  d_step {
    boot_id[0] + boot_id[1] - 2 < MAX_RESTARTS ->
    boot_id[self]++;
    known_id[self] = 0;
    confirmed[self] = false;
    peer_id_at_start[self] = boot_id[PEER(self)]
  }
}

/* Progress: until both know each other, one retransmits, and five deliveries are then enough. */
inline exchange_without_loss() {
  d_step {
    CHECK(handshake_completes, !confirmed[0] || !confirmed[1] || KNOW_EACH_OTHER);
    send_handshake(self, 0, known_id[self], 0, true);
    for (round_index : 1 .. 2) {
      receive_handshake(PEER(self), 0, 0);
      receive_handshake(self, 0, 0)
    }
    receive_handshake(PEER(self), 0, 0);
    CHECK(handshake_completes, confirmed[0] && confirmed[1] && KNOW_EACH_OTHER)
  }
}

active [2] proctype Replica() {
  do
  :: send_unsolicited(0)
  :: send_unsolicited(1)
  :: deliver_handshake(0)
  :: deliver_handshake(1)
#if SLOTS > 2
  :: send_unsolicited(2)
  :: deliver_handshake(2)
#endif
  :: restart_replica()
  :: exchange_without_loss()
  od
}
