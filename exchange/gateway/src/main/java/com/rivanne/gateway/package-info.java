/**
 * The gateway role. {@code Gateway} assembles the components of the subpackages.
 *
 * <h2>Packages</h2>
 *
 * <p>From the lowest: {@code limits}, {@code context}, {@code ledger}, {@code peer}, {@code link},
 * {@code session}, {@code request}, {@code feed}, {@code dispatch}, {@code balancing}.
 */
package com.rivanne.gateway;
