// This program starts and pauses a rollout with the client that oapi-codegen writes to client.go.
package main

import (
	"context"
	"fmt"
	"log"
	"net/http"
	"os"
	"strings"
)

func requireSuccess[Response interface{ StatusCode() int }](response Response, err error) Response {
	if err != nil || response.StatusCode() != http.StatusOK {
		log.Fatalf("the request failed: %v, %+v", err, response)
	}
	return response
}

func addToken(_ context.Context, request *http.Request) error {
	request.Header.Set("Authorization", "Bearer "+os.Getenv("WISP_TOKEN"))
	return nil
}

func main() {
	ctx, tag := context.Background(), "app:stable"
	client, err := NewClientWithResponses(os.Args[1], WithRequestEditorFn(addToken))
	if err != nil {
		log.Fatal(err)
	}
	robot := (*requireSuccess(client.GetFleetWithResponse(ctx, &GetFleetParams{Site: &[]string{"depot"}})).JSON200.Robots)[0]
	fmt.Println(robot.Name, robot.Site)

	requireSuccess(client.ChangeRolloutWithResponse(ctx, nil, RolloutRequest{Action: "start", Tag: tag, Source: new("app:next"), Sites: &[]string{robot.Site}}))
	requireSuccess(client.ChangeRolloutWithResponse(ctx, nil, RolloutRequest{Action: "pause", Tag: tag}))
	if rollout := requireSuccess(client.GetRolloutWithResponse(ctx, &GetRolloutParams{Tag: tag})).JSON200.Tag.Rollout; *rollout.IsPaused {
		fmt.Println(*rollout.Candidate, "paused")
	}

	var types []string
	for _, event := range *requireSuccess(client.ListEventsWithResponse(ctx, nil)).JSON200.Events {
		types = append(types, event.Type)
	}
	fmt.Println(strings.Join(types, " "))
}
