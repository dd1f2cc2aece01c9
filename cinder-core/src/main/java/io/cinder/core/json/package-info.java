/// The values of `JSON`, `ARRAY`, `MAP` and `STRUCT` types, which vectors and segments hold as *canonical text*.
///
/// Canonical text is JSON (RFC 8259) in UTF-8, without whitespace between tokens. A string escapes only `"`, `\` and
/// the control characters: as `\b`, `\f`, `\n`, `\r` and `\t`, or else with four lower-case hexadecimal digits. No
/// object has a key twice. Stored data depends on this form.
///
/// | Type | Text |
/// |---|---|
/// | `JSON` | Any value. Members keep their order, and numbers their spelling. |
/// | `ARRAY` | An array. |
/// | `MAP` | An object with the entries in their order. A key is the text of its value, as a string. |
/// | `STRUCT` | An object with every field, in the order and spelling of the type. |
/// | An element that is NULL | `null`, also if its type is `JSON`. |
/// | `BOOLEAN` | `true` or `false`. |
/// | Integers, `DECIMAL` | A number without an exponent, with exactly the scale of the type. |
/// | `FLOAT`, `DOUBLE` | The shortest number that identifies it, or `"NaN"`, `"Infinity"` or `"-Infinity"`. |
/// | `DATE`, `DATETIME`, strings | A string with the result of `Values.formatValue`. |
///
/// [io.cinder.core.json.JsonCanonicalizer] is the only way from other text to this form. The other classes rely on it,
/// and validate nothing.
@NullMarked
package io.cinder.core.json;

import org.jspecify.annotations.NullMarked;
