<configuration>
  <!-- Faults are expected here. bin/simulate replays a seed with its logs. -->
  <root level="OFF"/>
</configuration>
