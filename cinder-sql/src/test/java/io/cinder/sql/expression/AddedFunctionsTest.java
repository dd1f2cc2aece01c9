package io.cinder.sql.expression;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AddedFunctionsTest {
    /// The names that the library of release 0.3.0 has. They never change.
    private static final String RELEASED_NAMES = """
            abs ceil ceiling char_length character_length concat convert_tz date_format date_trunc datediff day
            dayname dayofmonth dayofweek dayofyear div ends_with exp floor from_unixtime greatest hour instr
            last_day lcase least left length like ln locate log log10 lower lpad ltrim makedate microsecond mid
            minute mod month monthname octet_length position pow power quarter regexp_like regexp_replace replace
            reverse right round rpad rtrim second sign sqrt starts_with str_to_date substr substring substring_index
            timediff timestampadd timestampdiff trim truncate ucase unix_timestamp upper week weekday weekofyear
            year yearweek""";

    /// A cluster can run that release beside this one, so a new function must wait for the feature level.
    @Test
    void listsEveryFunctionThatThePreviousReleaseLacks() {
        assertThat(FunctionLibrary.listNames())
                .filteredOn(name -> name.matches("\\w+") && !ChangedFunctions.isAdded(name))
                .containsExactlyInAnyOrder(RELEASED_NAMES.split("\\s+"));
    }
}
