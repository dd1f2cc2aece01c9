package io.cinder.core.batch;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.Vector;
import jdk.incubator.vector.VectorSpecies;

/// The classes of the preferred vectors. To change the lane type, a kernel casts a vector to its class and calls
/// `reinterpretShape` with a constant species.
///
/// Otherwise, under the servers' `MaxInlineLevel`, C2 relies on a type profile inside the JDK, which all kernels share.
/// Depending on the order in which they first ran, it then allocates an object per vector (journal/row-path.md).
public final class VectorClasses {
    public static final Class<? extends ByteVector> BYTES = getByteClass(ByteVector.SPECIES_PREFERRED);
    public static final Class<? extends Vector<Short>> SHORTS = ShortVector.SPECIES_PREFERRED.vectorType();
    public static final Class<? extends Vector<Integer>> INTEGERS = IntVector.SPECIES_PREFERRED.vectorType();
    public static final Class<? extends Vector<Long>> LONGS =
            VectorSpecies.ofPreferred(long.class).vectorType();

    private VectorClasses() {}

    /// Kernels use byte vectors of two sizes, so for the same reason they cast each one that they load.
    public static Class<? extends ByteVector> getByteClass(VectorSpecies<Byte> species) {
        return species.vectorType().asSubclass(ByteVector.class);
    }
}
