package com.rivanne.cli.demo;

import com.rivanne.cluster.NodeConfig;

/** The matching node that the demo killed, and the number of shards that it led. */
record KilledLeader(NodeConfig node, long shardCount) {}
