package com.rivanne.benchmarks;

import com.rivanne.load.workload.Workload;
import com.rivanne.load.workload.WorkloadLoader;

/** The workloads of the load generator that the benchmarks replay. */
public enum Traffic {
  OPEN,
  /** As {@link #OPEN}, with credit limits for all firms that refuse nothing. */
  LIMITED_FIRMS,
  QUOTING,
  NEWS,
  /** As {@link #OPEN}, but all firms are equally active and every client order ID is random. */
  RANDOM_IDS,
  /** As {@link #OPEN}, but client order IDs are text, and rise for nine requests in ten. */
  TEXT_IDS,
  /** Random and random text IDs, more cancels, and 2% retries of any age. */
  RESENDS,
  /** As {@link #OPEN}, with 2% retries of any age. */
  RISING_RESENDS,
  /** Books of hundreds of levels a side, and sweeps of 60 times the usual quantity. */
  DEEP_SWEEPS,
  /** Prices spread over thousands of ticks, cancels of any age, and rare very large sweeps. */
  WIDE_BOOKS,
  /** Nearly uniform firms and instruments, and aggressive orders that leave the books small. */
  ALL_FIRMS;

  Workload loadWorkload() {
    return switch (this) {
      case OPEN, LIMITED_FIRMS -> WorkloadLoader.loadWorkload("open");
      case QUOTING -> WorkloadLoader.loadWorkload("quoting");
      case NEWS -> WorkloadLoader.loadWorkload("news");
      case RANDOM_IDS -> parseFlow("firm_skew = 0.0\nid_schemes = { sequential = 0, random = 1 }");
      case TEXT_IDS ->
          parseFlow("id_schemes = { sequential = 0, random = 0, prefixed = 90, text = 10 }");
      case RESENDS ->
          parseFlow(
              """
              mix = { passive = 48, aggressive = 34, cancel = 14, replace = 4 }
              cancel_targets = { recent = 30, any = 65, filled = 5 }
              id_schemes = { random = 70, text = 30 }
              retries.any_age_share = 0.02
              """);
      case RISING_RESENDS -> parseFlow("retries.any_age_share = 0.02");
      case DEEP_SWEEPS ->
          parseFlow(
                  """
              instrument_skew = 1.1
              mix = { passive = 60.0, aggressive = 15.0, sweep = 0.4, cancel = 21.0, replace = 3.6 }
              aggressive_types = { ioc = 55, market = 30, fok = 15 }
              prices = { mean_passive_offset_ticks = 120.0, aggressive_offset_ticks = 900 }
              sizes = { distribution = "log_uniform", min = 1, max = 5_000, sweep_factor = 60 }
              """)
              .withRestingOrders(4_000_000);
      case WIDE_BOOKS ->
          parseFlow(
                  """
              instrument_skew = 1.1
              id_schemes = { sequential = 3, random = 1 }
              mix = { passive = 62.0, aggressive = 4.0, sweep = 0.2, cancel = 24.0, replace = 9.8 }
              aggressive_types = { market = 20, ioc = 45, fok = 25, day = 10 }
              cancel_targets = { recent = 10, any = 90 }
              prices = { mean_passive_offset_ticks = 700.0, aggressive_offset_ticks = 1500 }
              sizes = { distribution = "log_uniform", min = 1, max = 500, sweep_factor = 400 }
              """)
              .withRestingOrders(3_000_000);
      case ALL_FIRMS ->
          parseFlow(
                  """
              firm_skew = 0.1
              instrument_skew = 0.2
              id_schemes = { sequential = 2, prefixed = 1, random = 1 }
              mix = { passive = 8, aggressive = 89, cancel = 3 }
              aggressive_types = { ioc = 5, day = 95 }
              prices = { mean_passive_offset_ticks = 2.0, aggressive_offset_ticks = 5 }
              """)
              .withRestingOrders(50_000);
    };
  }

  private Workload parseFlow(String settings) {
    return WorkloadLoader.parseWorkload(name(), "version = 1\n[flow]\n" + settings);
  }
}
