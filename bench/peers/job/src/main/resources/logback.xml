<configuration>
  <appender name="out" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <pattern>%d{HH:mm:ss.SSS} %-5level %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <!-- Both peers say much about every commit at INFO, which would cost them CPU. These few tell a rescale's story. -->
  <logger name="org.apache.flink.runtime.scheduler.adaptive" level="INFO"/>
  <logger name="org.apache.flink.runtime.executiongraph" level="INFO"/>
  <logger name="org.apache.kafka.streams.KafkaStreams" level="INFO"/>
  <!-- Flink's committer registers a metric again at every checkpoint, and warns of that each time. -->
  <logger name="org.apache.flink.metrics.MetricGroup" level="ERROR"/>
  <root level="${peers.log:-WARN}">
    <appender-ref ref="out"/>
  </root>
</configuration>
