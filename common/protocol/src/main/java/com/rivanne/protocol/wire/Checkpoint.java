package com.rivanne.protocol.wire;

/**
 * The stored value after a {@link SwapCheckpoint}, whether or not that changed it.
 *
 * @param version the number of successful swaps; 0, with an empty value, for an unused name
 * @param limitReached whether a limit refuses the unused name, or has refused a longer value
 */
public record Checkpoint(String name, long version, boolean limitReached, byte[] value) {}
