package com.rivanne.verification.check;

import com.rivanne.client.Report;
import com.rivanne.client.Request;
import com.rivanne.protocol.ReportKind;

/** Links an accepted request to its first report. */
record ReportKey(ReportKind kind, RequestKey requestKey) {
  static ReportKey of(Report report) {
    return new ReportKey(
        report.kind(), new RequestKey(report.firm(), report.instrument(), report.clientOrderId()));
  }

  static ReportKey ofFirstReport(Request request) {
    return switch (request.action()) {
      case NEW -> new ReportKey(ReportKind.ACCEPTED, RequestKey.of(request));
      case REPLACE -> new ReportKey(ReportKind.REPLACED, RequestKey.of(request));
      case CANCEL -> new ReportKey(ReportKind.CANCELLED, RequestKey.ofOriginal(request));
      case MASS_CANCEL -> throw new IllegalArgumentException(request + " concerns no single order");
    };
  }
}
