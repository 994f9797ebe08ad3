/** A node's data directory, and Raft's state in its write-ahead log. */
package com.rivanne.replication.disk;
