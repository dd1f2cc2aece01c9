package io.cinder.core.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/// The number that identifies a record among the subtypes of an interface in its encoded form.
///
/// A released number never changes and is never reused, so records can be renamed and moved freely.
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface TypeId {
    int value();
}
