/** The gateway role. {@code Gateway} assembles the components of the subpackages. */
package com.rivanne.gateway;
