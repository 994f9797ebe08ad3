package com.rivanne.cli.verification;

import com.rivanne.audit.AuditReport;
import com.rivanne.orchestration.faults.FaultSchedule;
import com.rivanne.verification.check.Verdict;
import java.util.List;

/**
 * The JSON output of {@code fault-test}.
 *
 * @param loadRequestCount requests of the background load that got a final result
 */
record FaultTestReport(
    boolean passed,
    List<String> failures,
    long seed,
    FaultSchedule.Statistics faults,
    long loadRequestCount,
    Verdict check,
    AuditReport audit) {}
