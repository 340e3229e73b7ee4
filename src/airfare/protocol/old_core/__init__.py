"""What joins the guards of `guarding` to a relay and its sessions."""
