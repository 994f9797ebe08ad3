/** The interfaces between a state machine and its Raft group. */
package com.rivanne.replication;
