package com.rivanne.settlement;

import com.rivanne.cluster.ledger.EpochSummary;
import java.util.List;

/**
 * An epoch with fills that the ledger has accepted.
 *
 * @param chunks its rows by firm; none if all fills cancel out
 */
public record SettledEpoch(long epoch, List<byte[]> chunks, EpochSummary summary) {}
