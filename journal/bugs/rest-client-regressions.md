# The new REST client failed on two kinds of catalog

- **Found by** the tester of the lake fixes (a model), on mocks. 3760657 had neither bug.
- **Symptom.** If a catalog answered 403 or 400 for an unknown namespace, `search_path = "$user", public` failed queries of local tables. `header.Content-Type` broke the request for an OAuth token.
- **Cause.** Only a 404 led to the list of namespaces. The configured headers overrode the form's type.
- **Fix.** All three statuses lead to that list, and are errors only for a listed namespace. The token's request drops that header.
- **Tests.** `test_unknown_namespace_in_the_search_path_may_be_refused`. The mock now requires the form's type, and every test sets that header.
