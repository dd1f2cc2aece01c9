<?xml version="1.0" encoding="UTF-8"?>
<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <!-- Messages quote client input, so control characters are replaced to keep one event on one line. -->
      <pattern>%d{"yyyy-MM-dd'T'HH:mm:ss.SSS'Z'",UTC} %-5level [%thread] %logger{0} %replace(%msg){'\p{Cntrl}',' '}%n</pattern>
    </encoder>
  </appender>
  <logger name="org.apache" level="WARN"/>
  <logger name="io.microraft" level="ERROR"/>
  <!-- It logs an error each time that LimitingDeserializer ends a poll. -->
  <logger name="org.apache.kafka.clients.consumer.internals.CompletedFetch" level="OFF"/>
  <!-- They warn on every retry while a topic or a broker is missing. A routine load logs that once, and shows it. -->
  <logger name="org.apache.kafka.clients.consumer.internals.FetchCollector" level="ERROR"/>
  <logger name="org.apache.kafka.clients.NetworkClient" level="ERROR"/>
  <root level="INFO">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
