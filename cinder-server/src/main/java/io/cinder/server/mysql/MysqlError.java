package io.cinder.server.mysql;

import io.cinder.core.error.ErrorCode;

/// The MySQL error number and SQLSTATE for an [ErrorCode]. Drivers choose their exception class from them.
record MysqlError(int number, String sqlState) {
    static MysqlError of(ErrorCode code) {
        return switch (code) {
            case AUTHENTICATION_FAILED -> new MysqlError(1045, "28000");
            case ACCESS_DENIED -> new MysqlError(1142, "42000");
            case DATABASE_NOT_FOUND -> new MysqlError(1049, "42000");
            case TABLE_NOT_FOUND -> new MysqlError(1146, "42S02");
            case ALREADY_EXISTS -> new MysqlError(1050, "42S01");
            case SYNTAX_ERROR, INVALID_QUERY -> new MysqlError(1064, "42000");
            case UNSUPPORTED -> new MysqlError(1235, "42000");
            case NUMERIC_OVERFLOW -> new MysqlError(1690, "22003");
            case QUERY_CANCELLED -> new MysqlError(1317, "70100");
            case TIMEOUT -> new MysqlError(3024, "HY000");
            default -> new MysqlError(1105, "HY000");
        };
    }
}
