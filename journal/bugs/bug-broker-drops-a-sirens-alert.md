# A broker can drop an alert for a siren that is behind

A search for unsteady tests found it. A test's siren subscribed to the export as well as the alerts, and fell over 1,000 messages behind a backlog. Mosquitto then dropped messages for it.

A publisher cannot see what a broker drops for one subscriber, so it is open. The two tests now give their broker a longer queue. Their assertions are the same, but a second reader rightly called that an easier setting. No test shows the loss.
