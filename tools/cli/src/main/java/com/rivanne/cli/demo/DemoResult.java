package com.rivanne.cli.demo;

import com.rivanne.audit.AuditReport;
import com.rivanne.load.LoadReport;
import java.util.ArrayList;
import java.util.List;

/** What the demo measured and checked. */
record DemoResult(LoadReport load, KilledLeader killedLeader, AuditReport audit) {
  /** Returns why the demo failed, or nothing if it passed. */
  List<String> listProblems() {
    List<String> problems = new ArrayList<>(load.violations());
    if (!load.scheduleCompleted()) {
      problems.add("requests were still unsent at the timeout");
    }
    audit.findings().forEach(finding -> problems.add(finding.description()));
    return problems;
  }
}
