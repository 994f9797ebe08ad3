package com.rivanne.verification.event;

import com.rivanne.client.BustReport;
import com.rivanne.client.Net;
import com.rivanne.client.Report;
import com.rivanne.protocol.ReportTopic;
import java.util.List;

/**
 * An application with one report stream, which outlives its client instances.
 *
 * @param retryRefusals the option of its client instances
 * @param cancelOnDisconnect whether each client instance is a cancel-on-disconnect session
 */
public record Participant(
    String name,
    int firstFirm,
    int lastFirm,
    List<ReportTopic> topics,
    boolean retryRefusals,
    boolean cancelOnDisconnect) {
  /** The participant that selects everything. All other streams are compared with its stream. */
  public static final String REFERENCE_NAME = "reference";

  public boolean selectsReport(Report report) {
    return selectsFirm(report.firm()) && topics.contains(report.kind().getTopic());
  }

  public boolean selectsBust(BustReport bust) {
    return selectsFirm(bust.firm()) && topics.contains(ReportTopic.FILLS);
  }

  public boolean selectsNet(Net net) {
    return selectsFirm(net.firm()) && topics.contains(ReportTopic.NETS);
  }

  private boolean selectsFirm(int firm) {
    return firm >= firstFirm && firm <= lastFirm;
  }
}
