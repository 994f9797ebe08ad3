package com.rivanne.web.monitoring;

import io.prometheus.metrics.model.snapshots.Labels;

/** The totals of a gateway's FIX port. */
public record FixMetrics(
    long sessionCount,
    long logonCount,
    long refusedLogonCount,
    long receivedCount,
    long sentCount,
    long resendRequestCount) {
  void addTo(MetricSet metrics) {
    metrics.addGauge("fix_sessions", "Logged-on FIX sessions.", Labels.EMPTY, sessionCount);
    metrics.addCounter("fix_logons", "FIX Logons.", Labels.of("result", "accepted"), logonCount);
    metrics.addCounter(
        "fix_logons", "FIX Logons.", Labels.of("result", "refused"), refusedLogonCount);
    metrics.addCounter(
        "fix_messages", "FIX messages.", Labels.of("direction", "received"), receivedCount);
    metrics.addCounter("fix_messages", "FIX messages.", Labels.of("direction", "sent"), sentCount);
    metrics.addCounter(
        "fix_resend_requests", "ResendRequests from initiators.", Labels.EMPTY, resendRequestCount);
  }
}
