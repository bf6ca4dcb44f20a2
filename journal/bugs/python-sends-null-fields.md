# The Python package sent null fields that older gateways refuse

The package sent `None` for each option that was not set, such as `memoryBytes` and `autoApply`. A gateway refuses a field that it does not know, even a null one, so every run failed against 0.3.

The transport now leaves out every field that is `None`. Gateways still refuse unknown fields, since one that ignored `image` would run the agent without it.
