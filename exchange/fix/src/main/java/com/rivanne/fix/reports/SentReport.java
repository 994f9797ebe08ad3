package com.rivanne.fix.reports;

/** A report, and the MsgSeqNum under which it was sent, with PossResend if {@code repeated}. */
public record SentReport(int messageSequence, int shard, long reportSequence, boolean repeated) {}
