package com.rivanne.settlement;

import com.rivanne.cluster.day.DaySchedule;
import com.rivanne.cluster.recovery.SettlementPosition.FillTerm;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a rebuild of the ledger needs from a shard besides its history. Immutable.
 *
 * @param fillTerms one element for each change of the term, from the first epoch that is not
 *     archived and was sealed by release 0.4.0 or later
 * @param archivedCloses the closes that the history has forgotten
 */
public record SealArchive(List<FillTerm> fillTerms, List<DaySchedule> archivedCloses) {
  static final SealArchive EMPTY = new SealArchive(List.of(), List.of());

  static SealArchive readFrom(ByteReader reader) {
    return new SealArchive(
        ListCodec.readList(reader, FillTerm::readFrom),
        ListCodec.readList(reader, DaySchedule::readFrom));
  }

  void writeTo(ByteWriter writer) {
    ListCodec.writeList(writer, fillTerms, FillTerm::writeTo);
    ListCodec.writeList(writer, archivedCloses, DaySchedule::writeTo);
  }

  SealArchive withSealedEpoch(long epoch, long lastFillTerm) {
    if (!fillTerms.isEmpty() && fillTerms.getLast().term() == lastFillTerm) {
      return this;
    }
    return new SealArchive(
        Stream.concat(fillTerms.stream(), Stream.of(new FillTerm(epoch, lastFillTerm))).toList(),
        archivedCloses);
  }

  /** Keeps {@code close}, and drops the terms of its day's epochs. */
  SealArchive withArchivedDay(DaySchedule close) {
    long firstEpoch = close.closeEpoch() + 1;
    List<FillTerm> terms = new ArrayList<>();
    for (FillTerm term : fillTerms) {
      if (term.firstEpoch() <= firstEpoch) {
        terms.clear();
      }
      terms.add(new FillTerm(Math.max(term.firstEpoch(), firstEpoch), term.term()));
    }
    return new SealArchive(List.copyOf(terms), mergeCloses(List.of(close)));
  }

  /** Returns the archived closes, and then the other {@code laterCloses}. */
  List<DaySchedule> mergeCloses(List<DaySchedule> laterCloses) {
    return Stream.concat(archivedCloses.stream(), laterCloses.stream()).distinct().toList();
  }
}
