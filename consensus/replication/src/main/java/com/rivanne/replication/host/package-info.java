/** Runs a node's replicas on its event loops, and serves their files to peers and the operator. */
package com.rivanne.replication.host;
