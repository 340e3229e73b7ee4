"""Who should get the air. Policy only advises: a mistake here costs picture, and can overload nothing."""
