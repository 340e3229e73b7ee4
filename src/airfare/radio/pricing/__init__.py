"""The prices of airtime that households pay, which relays keep and pass to the gates."""
