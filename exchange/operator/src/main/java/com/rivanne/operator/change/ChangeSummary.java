package com.rivanne.operator.change;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.ChangeRecord;
import com.rivanne.cluster.control.InstrumentChange;
import com.rivanne.cluster.control.InstrumentChange.Delisting;
import com.rivanne.cluster.control.InstrumentChange.Split;
import com.rivanne.cluster.control.InstrumentChange.TickChange;
import com.rivanne.protocol.Prices;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An instrument change as commands and the HTTP API show it.
 *
 * @param epoch that of its application, which has the transfers of a split
 */
public record ChangeSummary(
    String instrument,
    String id,
    int day,
    String type,
    @Nullable String tickSize,
    @Nullable Integer newShares,
    @Nullable Integer oldShares,
    String state,
    @Nullable Long epoch) {
  public static ChangeSummary of(ChangeRecord record, List<InstrumentConfig> instruments) {
    InstrumentChange change = record.change();
    Split split = change.terms() instanceof Split terms ? terms : null;
    return new ChangeSummary(
        instruments.get(record.instrumentId()).symbol(),
        change.id(),
        change.day(),
        switch (change.terms()) {
          case TickChange _ -> "tick";
          case Delisting _ -> "delist";
          case Split _ -> "split";
        },
        change.terms() instanceof TickChange(long tickSize) ? Prices.formatUnits(tickSize) : null,
        split == null ? null : split.newShares(),
        split == null ? null : split.oldShares(),
        record.state().getLabel(),
        record.state() == ChangeRecord.State.APPLIED ? record.epoch() : null);
  }
}
