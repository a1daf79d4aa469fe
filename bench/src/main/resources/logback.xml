<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{HH:mm:ss.SSS} %level %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <!-- Kafka's clients warn of every retry. What they cannot mend reaches the bench as an exception. -->
  <root level="ERROR">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
