# A retry could not be found by its id

- **Found by.** A tester of the queue, a model that wrote none of the code, before the queue was released.
- **How it showed.** A run failed in an open campaign, and a second campaign repeated its line. After `retry` of the first, `receipt` and `kill` said that there was no such run, and another tenant could take its id.
- **Cause.** A gateway's directory kept one campaign for each id. The second replaced the first, and took the id with it when it was done.
- **Fix.** The directory keeps all of them, and a scheduler looks for a retry in each of its open campaigns.
- **Test.** `TestARetryIsFoundThoughAnotherCampaignHasItsFirstID`.
