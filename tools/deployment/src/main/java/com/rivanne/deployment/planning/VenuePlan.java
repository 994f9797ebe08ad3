package com.rivanne.deployment.planning;

import com.rivanne.cluster.InstrumentConfig;
import java.util.List;

/** The shards, firms and instruments of a new cluster. */
public record VenuePlan(int shardCount, int firmCount, List<InstrumentConfig> instruments) {}
