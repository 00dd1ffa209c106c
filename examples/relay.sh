#!/bin/sh
# Drives a gate or a siren from one rule. docs/alerts.md says how to wire it.
#
#   relay.sh OUTPUT RULE --state FILE
#   relay.sh OUTPUT RULE --mqtt BROKER --follower-key KEY
#
# OUTPUT is a file that sets a pin when 1 or 0 is written to it, such as /sys/class/gpio/gpio17/value. It gets one
# short pulse for each answer of "clear", and nothing otherwise. Wire it to a watchdog relay, which drops out when no
# new pulse has begun for 5 s, even if the pin stays at 1. Any other relay could stay on if this script froze.
set -eu
output=$1
shift

last=
while :; do
  echo 0 > "$output"
  # An exit code of 0 is not enough: a program that a power cut has left empty gives that too.
  if said=$(tidewatch gate "$@") && [ "${said%%:*}" = clear ]; then
    echo 1 > "$output"
    sleep 0.1
    echo 0 > "$output"
  fi
  [ "$said" = "$last" ] || echo "$(date '+%F %T') $said"
  last=$said
  sleep 0.5
done
