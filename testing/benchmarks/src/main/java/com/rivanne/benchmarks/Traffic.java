package com.rivanne.benchmarks;

import com.rivanne.load.workload.Workload;
import com.rivanne.load.workload.WorkloadLoader;

/** The workloads of the load generator that the benchmarks replay. */
public enum Traffic {
  OPEN,
  QUOTING,
  NEWS,
  /** As {@link #OPEN}, but all firms are equally active and every client order ID is random. */
  RANDOM_IDS,
  /** As {@link #OPEN}, but client order IDs are text, and rise for nine requests in ten. */
  TEXT_IDS;

  Workload loadWorkload() {
    return switch (this) {
      case OPEN -> WorkloadLoader.loadWorkload("open");
      case QUOTING -> WorkloadLoader.loadWorkload("quoting");
      case NEWS -> WorkloadLoader.loadWorkload("news");
      case RANDOM_IDS -> parseFlow("firm_skew = 0.0\nid_schemes = { sequential = 0, random = 1 }");
      case TEXT_IDS ->
          parseFlow("id_schemes = { sequential = 0, random = 0, prefixed = 90, text = 10 }");
    };
  }

  private Workload parseFlow(String settings) {
    return WorkloadLoader.parseWorkload(name(), "version = 1\n[flow]\n" + settings);
  }
}
