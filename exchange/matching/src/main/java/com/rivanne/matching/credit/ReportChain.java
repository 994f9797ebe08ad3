package com.rivanne.matching.credit;

import com.rivanne.cluster.control.CreditLimits;
import com.rivanne.cluster.credit.ExposureReport;
import com.rivanne.codec.BitMixer;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.util.BitSet;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A shard's limits, its latest report, and how much of both the ledger has confirmed. The rules of
 * every cluster version share this state. Not thread-safe.
 */
final class ReportChain {
  // The firms whose limits the latest report lacks, and whose caps the next count must not renew.
  final BitSet unreportedFirms = new BitSet();
  // The firms whose latest reported exposures, or limits, no count has confirmed yet.
  final BitSet unconfirmedFirms = new BitSet();
  CreditLimits limits = CreditLimits.NONE;
  boolean limitsReported;
  @Nullable ExposureReport report;
  boolean capsRenewed;
  long renewalCount;

  /** Completes a count with the shard's next report. */
  void addReport(
      long countId,
      int tradingDay,
      boolean full,
      boolean renewsCaps,
      byte[] changes,
      byte[] requests) {
    long digest = BitMixer.extendDigest(report == null ? tradingDay : report.digest(), countId);
    for (byte[] rows : new byte[][] {changes, requests}) {
      CRC32C checksum = new CRC32C();
      checksum.update(rows);
      digest = BitMixer.extendDigest(digest, checksum.getValue());
    }
    CreditLimits changedLimits = full || !limitsReported ? limits : null;
    report =
        new ExposureReport(countId, digest, tradingDay, full, changedLimits, changes, requests);
    limitsReported = true;
    unreportedFirms.clear();
    capsRenewed = renewsCaps;
    renewalCount += renewsCaps ? 1 : 0;
  }

  void clearReport() {
    unreportedFirms.clear();
    unconfirmedFirms.clear();
    report = null;
  }

  void writeTo(ByteWriter writer) {
    limits.writeTo(writer);
    writer.writeBoolean(limitsReported);
    writer.writeByteArray(unreportedFirms.toByteArray());
    writer.writeByteArray(unconfirmedFirms.toByteArray());
    writer.writeBoolean(report != null);
    if (report != null) {
      report.writeTo(writer);
    }
    writer.writeBoolean(capsRenewed);
    writer.writeVarLong(renewalCount);
  }

  void restoreState(ByteReader reader) {
    limits = CreditLimits.readFrom(reader);
    limitsReported = reader.readBoolean();
    unreportedFirms.or(BitSet.valueOf(reader.readByteArray()));
    unconfirmedFirms.or(BitSet.valueOf(reader.readByteArray()));
    report = reader.readBoolean() ? ExposureReport.readFrom(reader) : null;
    capsRenewed = reader.readBoolean();
    renewalCount = reader.readVarLong();
  }
}
