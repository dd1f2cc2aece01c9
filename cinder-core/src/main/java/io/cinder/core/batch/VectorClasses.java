package io.cinder.core.batch;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorSpecies;

/// The classes of the preferred vectors. To change the lane type, a kernel calls `reinterpretShape` with a constant
/// species, and casts the operand and the result to their classes.
///
/// Otherwise, under the servers' `MaxInlineLevel`, C2 relies on a type profile inside the JDK, which all kernels share.
/// Depending on the order in which they first ran, it then allocates an object per vector (journal/row-path.md).
public final class VectorClasses {
    public static final Class<? extends ByteVector> BYTES = getByteClass(ByteVector.SPECIES_PREFERRED);
    public static final Class<? extends ShortVector> SHORTS =
            ShortVector.zero(ShortVector.SPECIES_PREFERRED).getClass();
    public static final Class<? extends IntVector> INTEGERS =
            IntVector.zero(IntVector.SPECIES_PREFERRED).getClass();
    public static final Class<? extends LongVector> LONGS =
            LongVector.zero(LongVector.SPECIES_PREFERRED).getClass();

    private VectorClasses() {}

    /// Kernels use byte vectors of two sizes, so for the same reason they cast each one that they load.
    public static Class<? extends ByteVector> getByteClass(VectorSpecies<Byte> species) {
        return species.vectorType().asSubclass(ByteVector.class);
    }
}
