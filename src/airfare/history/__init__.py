"""What each link and household got, by the minute, the hour and the day. A gate writes it, and its relay reads it."""
