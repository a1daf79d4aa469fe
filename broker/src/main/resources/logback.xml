<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <filter class="dev.tidewater.broker.FewerRefusals"/>
    <encoder>
      <pattern>%d{HH:mm:ss.SSS} %-5level %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <!-- A node that is waiting to start asks the quorum again and again, and says itself what it is waiting for. -->
  <logger name="org.apache.kafka.clients.admin" level="ERROR"/>
  <root level="${tidewater.broker.log:-WARN}">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
