/** The channels that carry Raft messages and replica reports between nodes. */
package com.rivanne.replication.peer;
